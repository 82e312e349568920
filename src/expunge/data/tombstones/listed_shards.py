"""The shards that the ledger lists.

A ledger entry has one shard index for each tombstone, in clear. It is that of the layout in the cluster's identity,
which never changes, because entries are hash-chained and outlive every ensemble. The indexes of a second layout would
help to identify the user (`sealing.py`). So the ledger describes the shards of only one ensemble, which was created
with that layout. Any other has the same guarantees, by slower means:

                                   A listed shard                   Any other
    An erasure's route             in the entry                     sealed in the control state
    After the loss of that state   the entry names it               every erasure covers it
    A job reads                    its shard's tombstones           whole entries
    Its results                    in clear, for each tombstone     sealed, for the users that it matched
"""

from expunge.catalog import DEFAULT_ENSEMBLE_ID, get_ensemble_id

LISTED_ENSEMBLE_ID = DEFAULT_ENSEMBLE_ID


def is_shard_listed(shard_index: int) -> bool:
    return get_ensemble_id(shard_index) == LISTED_ENSEMBLE_ID
