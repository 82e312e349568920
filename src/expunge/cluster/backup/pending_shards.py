"""Copies a shard again if its copy shows that it awaits a retrain for an erasure.

Placement uses no secret, and the ledger has the user's shard of one layout in clear. With that of a second layout,
a reader of the backup could identify the user (`data/tombstones/sealing.py`).
"""

import time
from collections.abc import Callable, Mapping
from contextlib import suppress

from expunge.api import ShardStatus
from expunge.catalog import get_local_index
from expunge.client.sync_client import Client
from expunge.data.kernels.parallel import map_in_threads
from expunge.data.tombstones.listed_shards import is_shard_listed
from expunge.errors import NotFoundError
from expunge.formats import ShardCopy

POLL_INTERVAL_SECONDS = 1
# A shard that each copy finds with a new erasure is one of many, which together identify nobody.
MAX_REPEAT_COUNT = 4


def is_pending(copy: ShardCopy) -> bool:
    return not is_shard_listed(copy.shard_index) and copy.trained_sequence < copy.ledger_head.sequence


def replace_pending_copies(
    client: Client,
    copies: Mapping[int, ShardCopy],
    ensemble_names: Mapping[int, str],
    replace_copy: Callable[[int], ShardCopy | None],
) -> None:
    """Call `replace_copy` for each pending copy once its shard has retrained. Both mappings are by shard index.

    This waits for as long as a retrain may take (A7), and not for a shard whose jobs fail.
    """
    trained_sequences = {index: copy.trained_sequence for index, copy in copies.items() if is_pending(copy)}
    if not trained_sequences:
        return
    remaining_counts = dict.fromkeys(trained_sequences, MAX_REPEAT_COUNT)
    deadline = time.monotonic() + client.get_status().deadline_seconds / 2
    while trained_sequences and time.monotonic() < deadline:
        time.sleep(POLL_INTERVAL_SECONDS)
        rows = _fetch_shard_rows(client, {index: ensemble_names[index] for index in trained_sequences})
        indexes = [index for index, row in rows.items() if _has_retrained(row, trained_sequences[index])]
        trained_sequences = {
            index: trained_sequences[index] for index, row in rows.items() if not row.error and index not in indexes
        }
        for index, copy in zip(indexes, map_in_threads(replace_copy, indexes), strict=True):
            remaining_counts[index] -= 1
            if copy and is_pending(copy) and remaining_counts[index]:
                trained_sequences[index] = max(copy.trained_sequence, rows[index].erasure_sequence)


def _has_retrained(row: ShardStatus, copied_sequence: int) -> bool:
    return row.erasure_sequence > copied_sequence or (
        row.state != "dropped" and not row.queued_erasures and not row.job
    )


def _fetch_shard_rows(client: Client, ensemble_names: Mapping[int, str]) -> dict[int, ShardStatus]:
    """Omit the shards of deleted ensembles."""
    rows: dict[tuple[str, int], ShardStatus] = {}
    for name in set(ensemble_names.values()):
        with suppress(NotFoundError):
            rows |= {(name, row.index): row for row in client.get_status(ensemble=name).shards}
    return {index: row for index, name in ensemble_names.items() if (row := rows.get((name, get_local_index(index))))}
