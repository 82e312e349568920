# The archive of a later history excused a lost ledger

A restore needed no `--allow-lost-ledger`, and reported nothing, if any archive was ahead of the disks. That archive could belong to the cluster
that was founded after the loss, so a user who was erased in the lost history could stay.

Status: fixed.

## Found by

A name in the notes of a lost branch, and the port of a test from a cluster without an archive to a rollback that includes the archive.

## How it showed

| Evidence of the loss | Was excused by |
|---|---|
| Objects that the cluster had recorded as those of an unknown history | Any archive that was ahead |
| A backup whose marker the ledger lacks | Any recovery since, whether or not an archive had shown the rollback |
| A backup whose archive was skipped, for `erasures_unknown_since` | Any other archive |

## Fix

An archive that is ahead shows only that it has something. Recorded objects now always need the flag. A recovery that an archive has informed
writes the ledger item `archived-rollback`, and only that excuses an earlier backup. A skipped archive always makes the erasures unknown.

Telling the returned original archive from a later one was rejected: both can be in epoch 0, have no entries, and list the same disks.

## Cost

The flag is also needed if the original archive has returned, and for a backup whose marker was lost in a recovery before 0.8.0.

## Tests

- `tests/recovery/test_lost_evidence.py`
- `tests/cluster/test_recovery_report.py::test_backup_shows_a_rollback_that_an_earlier_restore_could_not_see`
