# A disk that was copied to a new host keeps purged text

Status: fixed.

## Found by

The independent, model-run test of the project's stated limits.

## How it showed

A node's directory was copied with `cp -a` to the same path on another host. Erasures became `purged` with the text in 3 or 4 files of the old host.

## Cause

The copy has the same disk id and path, so it counted as the disk itself, attached to another machine.

## Fix

A store reports the inode number and the [birth time](chown-makes-volume-a-copy.md) of its file `disk_id`. No copy of the files preserves the latter. If they change together with the host, the old
directory is a previous one.

A block-level clone has the same bytes as an attached disk. A copy under the same host name looks like a return to a snapshot. The runbook states both.

## Rejected options

A wait after every change of host would stop purges for each volume that a platform attaches elsewhere. The id of the file system is the device number on XFS.

## Cost

On a file system without birth times, a `chown` together with a move makes purges wait for `remove-node NAME@ID`. A member's record has one more field, which 0.8.0 ignores.

## Tests

- `tests/control/nodes/test_membership.py::test_purge_waits_only_for_a_directory_that_was_left_behind`
- `tests/control/nodes/test_membership.py::test_copy_id_changes_with_a_copy_and_not_with_a_move`
