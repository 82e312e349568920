# Erasures were `purged` while an unmounted disk held the text

A node started once without its data disk mounted. Erasures then became `purged` while that disk, or the directory below its mount point, had the
text.

Status: fixed.

## Found by

The independent test of suspected bugs, with bind mounts on one of four nodes.

## How it showed

In three ways, each with `healthy`: the erasure ran while the disk was away; the disk returned with a restart, and the repaired copies stayed below
the mount point; or the disk was mounted under the running node, which never swept it.

## Cause

The leader took a new disk id at a known path as proof that the old disk was destroyed. A store listed its files and read its disk id only at its
start.

## Fix

Every change of a member's disk id leaves a previous directory, whose id now covers the disk id. Purges wait for it until that disk returns, or the
operator runs `remove-node NAME@ID`. A disk that returns makes its substitute a previous directory in turn. Before each heartbeat, and so between a
sweep and its confirmation, a store checks its disk id and the inode of its objects directory. It restarts if either has changed.

The same mistake was in the check of a directory at another path: an absent one counted as deleted, although it may be unmounted. It now counts
only if the node runs from the same disk id, or if the running store has seen it before it vanished and no second disk had that path.

The fault harness and the simulation take the new step. The harness declares only the disks that it has destroyed itself, so any other
`unswept_directory` fails its run.

The original script now times out, because it waits for `healthy` and `purged` while the disk is away. A copy that tolerates `unswept_directory` left
the erasure `retrained`, both with the disk away and after a mount under the running node, which was then swept. The return with a restart has only a
unit test.

Rejected: refusing a start on an empty directory, which would also delay the repair of a really lost disk.

Not covered: a copy with the same disk id and path on a new host still counts as a moved disk.

## Cost

After a disk is emptied or replaced, purges and `healthy` wait for one command. Repair, acknowledgments and predictions do not. A previous directory
that an earlier release stored keeps its id.

## Tests

- tests/deploy/test_replaced_directory.py::test_purge_waits_for_an_unmounted_disk_and_then_for_the_files_below_its_mount_point
- tests/control/test_membership.py::test_purge_waits_only_for_a_directory_that_was_left_behind, whose case of a wiped disk asserted the bug
- tests/control/test_membership.py::test_purge_waits_for_the_disk_that_substituted_for_a_returned_one
- tests/control/test_membership.py::test_deletion_of_a_path_does_not_resolve_two_disks
