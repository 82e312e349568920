# A restore promotes a deleted ensemble

After the restore of an earlier backup, that of a later one kept the earlier promotion. One late PUT of the catalog to a bucket had the same result.

Status: fixed.

## Found by

The independent tests of backup and restore, and of the security guards, run by a model.

## How it showed

The deleted `default` answered, with a score of 0.99123 in place of 0.99996.

## Cause

A restore gives its catalog a revision in the new epoch, and the highest revision won. The bucket had one key for the catalog, which a late PUT or a lagging store could set back.

## Fix

A restored catalog keeps its original revision, by which restores compare it, until an ensemble is created, promoted or deleted. Each revision has its own key in the bucket, and a restore reads them all.
Repeating the PUT after 30 s was rejected: the store may be gone by then.

## Cost

One field with a default in the catalog, and one small object in the bucket for each change of the ensembles. A catalog that an earlier release has restored has no original revision.

## Tests

- `tests/recovery/test_shards.py::test_later_backup_replaces_the_restored_ensembles_unless_they_have_changed`
- `tests/services/store/test_bucket_catalog.py::test_late_put_of_an_earlier_catalog_does_not_hide_the_latest_from_a_restore`
