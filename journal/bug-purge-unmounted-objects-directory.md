# A purge does not wait for an unmounted objects directory

If the `objects/` directory of a node is a mount of its own, and the node starts without it, erasures become `purged` while that disk holds their
records (P8). Mount the disk at the data directory instead.

Status: open.

## Found by

The independent test of copies and their storage.

## How it showed

One of three nodes started with an empty mount point. The erasure was `purged` and the cluster `healthy`, and a segment on the unmounted disk had
the text of the user.

## Cause

`disk_id` is beside `objects/`, so the empty mount point counts as the same disk.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_storage_identity_gaps.py::test_purge_waits_for_an_unmounted_objects_directory
