# A backup soon after a restore lacks acknowledged records

A backup was taken while the copy jobs of a restore ran. It printed "Wrote and verified" without the records that only an undeleted ensemble had.

Status: fixed.

## Found by

The independent test of backup and restore, run by a model.

## How it showed

The restored backup had 0 to 2 of 100 acknowledged records in 3 of 3 runs on a busy machine. Two reruns missed the window.

## Cause

The ensemble with the only copies was `building`, which a backup skips, and a backup pinned the promoted shards without asking whether they had all their records.

## Fix

The restore now [fills the promoted ensemble itself](restore-null-counts.md). Unpromoted ensembles, and states of earlier releases, can still await copies, so a backup's pin is refused
meanwhile, as that of an export is. The command repeats the request for up to 120 s, and then fails with that reason.

## Cost

A backup directly after a restore can wait or fail.

## Tests

- `tests/services/test_gateway_backups.py::test_backup_waits_until_the_ensemble_has_received_its_copies`
- `tests/cluster/test_restored_catalogs.py::test_backup_directly_after_a_restore_has_the_records_of_an_undeleted_ensemble`
