# A restore brings back discarded records that an earlier one could not delete

Status: open.

## Found by

The independent, model-run test of [restores beside an undeletable object](restore-fails-on-undeletable-object.md).

## How it showed

One segment that was newer than the backup had the immutable attribute. `restore --discard-newer-records` exited 1 with the backup's 200 users.
A later `restore --from-disks` exited 0 with 223 users. No erased user returned.

## Cause

A restore merges every segment and batch that it finds, and nothing stores that an object was discarded.

## What remains

No fix was tried. It needs a new stored record of the discarded attempt ids, which survives a loss of the metadata.
The first restore's error and the manual state the consequence. It ends once the running cluster has deleted the object.

## Tests

- `tests/cluster/test_restore_old_objects.py::test_discarded_records_of_an_undeletable_object_stay_discarded`, which is expected to fail
