# A new ensemble reuses the id of unread records

After a rollback or a start on emptied disks that no archive showed, a new ensemble got the id of one whose records were unread. No restore could then merge those records.

Status: fixed.

## Found by

The work on backup and restore, done by a model.

## How it showed

`restore --from-disks` gave 1 of 847 records, and listed the segments as `unread_keys`, whether the new ensemble was kept or deleted.

## Cause

The id was the successor of `last_id`, which is lost with the state. The store replaced the only copy of the old specification with the new one of the same id.

## Fix

An id is at least the start of its epoch's range plus the seconds since a fixed date. Ids that the stores report would not do, because a disk may start after the creation.
A catalog's key in the bucket now includes `last_id`, so that it does not replace the same revision of the lost history.

## Cost

Object keys and backup files of new ensembles have longer numbers. Ids can still collide if the clock is set back and both creations fall on the same second. Ids that an earlier release has reused stay so.

## Tests

- `tests/cluster/test_unread_records.py::test_new_ensemble_does_not_reuse_the_id_of_unread_records`
- `tests/cluster/test_restored_catalogs.py::test_backup_is_merged_with_an_ensemble_that_was_created_after_a_rollback`
- `tests/services/store/test_catalog_histories.py::test_catalog_does_not_replace_the_same_revision_of_a_lost_history`
