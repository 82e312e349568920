# A build that resumes after a rollback keeps a deleted ensemble promoted

Every disk was rolled back to a snapshot from during a build, and the build finished again. The restore of a later backup then ignored that backup's promotion and deletion.

Status: fixed.

## Found by

The independent check of the fixes of the restore, run by a model.

## How it showed

The backup had only `next`, but the deleted `default` was served. Release 0.3.0 does the same.

## Cause

The end of the build gave the catalog a revision of the new epoch, which made it newer than the backup's.
[The earlier fix](restore-promotes-deleted-ensemble.md) kept the original revision only after a restore, and not after an automatic recovery.

## Fix

The end of a build always keeps the revision of the last creation, promotion or deletion in `original_revision`, by which a restore compares catalogs first.

## Cost

None. The field existed.

## Tests

- `tests/recovery/test_shards.py::test_build_that_resumes_after_a_rollback_does_not_supersede_a_later_backup`
