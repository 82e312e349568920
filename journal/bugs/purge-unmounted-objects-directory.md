# A purge did not wait for an unmounted objects directory

If the `objects/` directory of a node was a mount of its own, and the node started without it, erasures became `purged` while that disk held their
records (P8).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

One of three nodes started with an empty mount point. The erasure was `purged` and the cluster `healthy`, and a segment on the unmounted disk had
the text of the user.

## Cause

`disk_id` is beside `objects/`, so the empty mount point counts as the same disk.

## Fix

The objects directory has a random id in `.directory_id`, and the node records the first one in `first_objects_id`. With any other, the store reports a disk id that
is derived from both. Purges then wait for the previous disk, as after any change of disks. A directory of an earlier release gets both files at its first start, and keeps its disk id.

## Cost

After the objects directory is deleted, or is copied without its hidden file, purges wait for `remove-node NAME@ID`. Four tests had deleted it to simulate lost objects, and
now delete its groups. A directory that is unmounted at the first start of this release is not detected, because a new node or one with a bucket has no objects either.
A copy of a data directory without hidden files lacks `objects/.directory_id`, and counts as another disk. The snapshots of three tests did so.

## Tests

- `tests/system/test_storage_identity_gaps.py::test_purge_waits_for_an_unmounted_objects_directory`
- `tests/services/store/test_node_directory.py`
- `tests/cluster/test_objects_directory_faults.py::test_purges_finish_after_a_restore_of_lost_objects_directories`
