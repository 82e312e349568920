# A restore without the metadata deleted the unread records of another ensemble

If the metadata was lost while a disk held unread records of an ensemble that the cluster did not list, `restore --from-disks` deleted
them, and reported no unread key.

Status: fixed.

## Found by

A reading of the code, during the fix for [reused ensemble ids](ensemble-reuses-id-of-unread-data.md).

## How it showed

A cluster started on an empty disk and replaced its ensemble. The objects of the old disk returned, and the health had `unread_data`. After the
loss of the metadata and a restore, no file had their record, with or without the specification of their ensemble.

## Cause

Only the metadata says which objects are unread. Without it, an ensemble with a manifest for each shard counted as complete, and the segments
of every ensemble with a lower id as superseded by it.

## Fix

Unless the metadata is the last commit, segments outside the newest catalog count as unread. The restore merges them if a disk or the bucket
has their specification. Otherwise it lists them in `unread_keys`, and the stores keep them.

## Cost

A deleted ensemble that some disk has not swept returns in such a restore, needs its plug-in and room for a copy, and must be deleted again.

## Tests

- `tests/cluster/test_unread_records.py::test_restore_without_the_metadata_keeps_the_unread_records_of_another_ensemble`
