# Text stayed below the mount points after every node had run without its disk

If every node, or the only one, ingested records without its data disk and then got the disk back, erasures became `purged` while the text was below
the mount point.

Status: fixed.

## Found by

The independent test of the fixes of restore, disks and retention, on one node. Release 0.3.0 has it too, and
[an earlier fix](disks-forgotten-with-the-metadata.md) had left it out.

## How it showed

The erasure was `purged` and the cluster `healthy`. `unswept_directory` appeared only while the disk was unmounted.

## Cause

Only the metadata and the disk lists below the mount points knew those directories. The archive listed no disks.

## Fix

The leader writes the disk list to the archive, before each version or change number. A start or a restore whose state is behind the archive
makes every listed disk that the state lacks a previous directory, for which purges wait. A start on empty disks takes the list too, in
place of unknown disks. A copy of a cluster ignores the list of its original.

Rejected: adding an unknown disk for each node whenever the archive has a later epoch than the state. A second rollback to one snapshot looks
the same, and its purges would wait for disks that do not exist.

Without an archive, nothing outside those disks exists that could name them.

## Cost

The archive has a new file, `settings/disks`, with the nodes' names, addresses, paths and disk ids. It is written once in each term and for
each change. After a rollback of every disk, one that joined after the snapshot and does not return needs `remove-node NAME@ID`.

## Tests

- `tests/cluster/test_unmounted_disks.py::test_purge_waits_for_the_mount_point_on_which_the_only_node_has_run`
