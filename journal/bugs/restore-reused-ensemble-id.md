# A restore merges two ensembles that have one id

Without an archive, an ensemble that was created after a rollback got the id of one in the backup. The restore lost records, and later erasures were `purged` without effect.

Status: fixed.

## Found by

The independent test of backup and restore, run by a model.

## How it showed

With 8 shards in the backup and 3 on the disks, 484 of 600 records remained, and 10 of 40 users who were erased afterwards stayed in segments.

## Cause

Ids are unique only within one history, and the restore matched the backup's shards by id without comparing specifications.

## Fix

The restore refuses, and changes nothing. The message says to replace the cluster's ensemble with a new one, after which the backup's returns as a source and every record is merged.

Renumbering one of them in the restore was rejected: the id is in the keys and manifests of all its objects. Random ids would not help existing backups. New ensembles [no longer reuse an id](ensemble-reuses-id-of-unread-data.md).

## Cost

One more build of an ensemble in that case.

## Tests

- `tests/recovery/test_shards.py::test_backup_whose_ensemble_id_has_another_layout_is_refused`
