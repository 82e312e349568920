# A moved data directory, or an omitted `shard_count`, hid archived erasures

A rollback to before a `mv` of the data directory undid the later erasures. So did the loss of every disk while the configuration omitted `shard_count`.

Status: fixed.

## Found by

The independent test of backup and restore.

## How it showed

The cluster was `healthy`, the erased user was served or stored again, and the erasure was 404. The archive was intact both times.

## Cause

A moved directory counted as a copy, and wrote an archive that its earlier snapshots ignore. An archive's directory name hashes the shard
layout, so a cluster with the default layout looked in another one.

## Fix

A directory of `up` keeps its archive if the recorded path, on the same machine, holds no cluster any more. I rejected the inode, which
the bucket prefix uses: a `mv` between file systems changes it. The price is that a copy which is started while its original is unmounted
counts as the original, and its erasures then reach that. Losing an erasure ranks worse. A restore into a new directory is never a move.

The archive's location now lists the layouts of each tombstone key. Empty disks take omitted values from the archive of their addresses,
and other configured values are refused, since entries hold shard indexes. The leader adds an existing archive to that list at its first
start. I rejected trying all 4,096 shard counts against the directory names, which would still miss another `seed`.

## Cost

One more file in the archive's location, and one more listing for each search. An archive that no leader of this release has opened is
still found only with its own layout.

## Tests

- tests/system/test_cluster_identity.py::test_rollback_to_before_a_move_of_the_directory_keeps_the_later_erasures
- tests/system/test_cluster_identity.py::test_cluster_with_empty_disks_takes_the_shard_layout_from_the_archive
