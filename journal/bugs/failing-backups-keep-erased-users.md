# Erased users outlast `--keep-days` while backups fail

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

A run that fails deletes nothing, so the bucket keeps its last chains until a run succeeds.

## Cause

The manual promises that, because the old chain may be the only copy of every other user's records.

## Attempt

[A prototype](../experiments/failing_backups.py) deletes in failed runs. Backups are kept for 10 days, and fail from day 10 to day 30. One user is erased before the newest chain, and one during it.

| A failed run deletes | Erased users in the bucket | Backups |
|---|---|---|
| Nothing | 2 | 5 |
| Each expired chain but the newest | 1 | 2 |
| Each expired chain | 0 | 0 |

## Why it remains

The second row breaks the promise and still leaks. The third loses all records in the likeliest cause of the failures, a lost cluster.

Only a rewrite of the last backup without the erased users would do both. Erasures are keyed hashes, so that needs `tombstone_key` and the ledger or its archive. The command has neither, by design: it has a token,
and the cluster that could filter for it is what fails. The operator therefore chooses, with `expunge delete-backups`, or restores the backup and takes a new one.

## Tests

- `tests/cluster/test_bucket_backups.py::test_erased_user_leaves_the_bucket_while_backups_fail`, which is expected to fail
