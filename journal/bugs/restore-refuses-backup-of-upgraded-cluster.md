# An upgraded cluster that has started on empty disks refuses its own backups

Status: fixed.

## Found by

The independent, model-run test of restores.

## How it showed

The nodes of a cluster from 0.7.0 started on empty disks and accepted records. The restore exited with "holds records or erasures of another specification".

## Cause

Empty disks set `has_checked_ids`, and the restore compared it with the backup's.

## Fix

A restore without that key accepts disks with it, and the default ensemble gets the restore's specification.

## Cost

None.

## Tests

`tests/cluster/test_restore_after_empty_start.py`, `tests/recovery/test_ensemble_settings.py::test_default_ensemble_gets_the_specification_of_the_restore`
