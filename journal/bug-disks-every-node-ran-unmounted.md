# Text stays below the mount points after every node has run without its disk

If every node, or the only one, ingests records without its data disk and then gets the disk back, erasures become `purged` while the text is below
the mount point. Empty each mount point before you mount its disk.

Status: open.

## Found by

The independent test of the fixes of restore, disks and retention, on one node. Release 0.3.0 has it too, and
[an earlier fix](bug-disks-forgotten-with-the-metadata.md) had left it out.

## How it showed

The erasure was `purged` and the cluster `healthy`. `unswept_directory` appeared only while the disk was unmounted.

## Cause

Only the metadata and the disk lists below the mount points knew those directories. The archive lists no disks.

## Fix

None was written. One was rejected from reading: to add an unknown disk for each node whenever the archive has a later epoch than the state. A second
rollback to one snapshot looks the same, and its purges would wait for disks that do not exist. A sound fix stores the disk list in the archive. That
changes a stored format, and no time remained to test it before the release.

## Cost

None.

## Tests

- tests/cluster/test_unmounted_disks.py::test_purge_waits_for_the_mount_point_on_which_the_only_node_has_run (expected to fail)
