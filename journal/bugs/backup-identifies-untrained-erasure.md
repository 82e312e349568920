# A backup from before a retrain identifies the erased user

Status: open, if the retrain stalls or erasures keep arriving.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

With a second ensemble of 7 shards, a backup between an erasure and its retrain had one shard without a model. The ledger has the user's shard of the first layout in clear, and placement is a public hash.
Each layout divides the candidates by its shard count, and [four were enough for 50,000](backup-identifies-purged-users.md).

## Cause

The model of that shard has learned from the user, so the backup must omit it, and must have those of the other shards.

## Fix

The command first waits for the pending retrains outside the ledger's layout (`cluster/backup/pending_shards.py`). If a new erasure marks a shard during the pass, it waits again, and copies that whole ensemble once more.

The first attempt copied only the marked shards again. The independent, model-run test of that fix identified the user of 1,500 from the second copy itself: by its file's time, and under ingest by its model's batch number.

| Option | Verdict |
|---|---|
| A keyed placement | It changes every weight, so no existing ensemble could have it. |
| Omitting all models of such an ensemble | A restore promises that the other shards vote at once. |
| A decoy model | The backup has the records, and training is deterministic, so a reader can tell. |
| Encrypting the models and the counters | Not built. It is the only complete fix, but needs a new format, equal sizes, and a verification without the key. |

## What remains

The wait ends after half of `deadline_seconds`, which is what A7 allows a retrain, or when the shard's job fails. The backup then keeps the mark, because a cluster that cannot train needs its backup most.
An erasure that arrives during the second pass is marked too. Under steady erasures and a slow model that is the usual case, so more passes would only multiply the cost.

## Cost

None with only the first ensemble, or without a pending erasure. Otherwise a backup takes at least a second longer, and up to 450 s by default, and can download those ensembles twice.

## Tests

- `tests/cluster/test_backup_privacy.py::test_backup_before_the_retrain_marks_no_shard_of_a_second_layout`, which is expected to fail with stalled trainers
