# After `chown`, a volume at a new address counts as a copy, and purges stop

Status: fixed.

## Found by

The independent, model-run test of the membership fixes. No release had the bug.

## How it showed

A node was stopped, its volume got `chown -R`, and it started at a new address. Erasures stayed `retrained` with `unswept_directory`, although no other directory existed. 0.8.0 purged them.

## Cause

[A copy is recognized](copied-disk-keeps-purged-text.md) by the inode number and a time of the file `disk_id`. That was the change time, which `chown` and `chmod` set.

## Fix

It is now the birth time, from `statx`. Where none is reported, as on some network file systems, it remains the change time, and the purge waits for `remove-node NAME@ID`.

## Rejected options

The inode number alone can repeat on a new file system with the same layout, and a copy's original would then keep purged text.

## Cost

One system call at a store's start.

## Tests

- `tests/control/nodes/test_membership.py::test_copy_id_does_not_change_with_permissions`
