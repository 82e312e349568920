# A restore did not record the disks that it wrote to

If a disk was not mounted during a restore, or at the first start after one, erasures became `purged` while it or its mount point had the text.

Status: fixed.

## Found by

The independent test of the fixes of restore, disks and retention.

## How it showed

An erasure was `purged` and the cluster `healthy`, with the text in a restored segment on one of three nodes.

## Cause

The restore stored each member with its old disk id, or none. Only a store's first poll recorded a disk.

## Fix

The restore's commit records each disk that it has written to. If the member had another, that becomes a previous directory. If it had none, the
written disk is the previous directory, until it polls. Rejected: giving that member the id, since the leader would then not merge its `disks.json`.

Not covered: the restore writes no `disks.json`, so only the metadata has these records until the first start.

## Cost

One `remove-node NAME@ID` for a disk that is destroyed between a restore and the first start. The restore does not know a disk's path, which is
part of that id, so the fault harness now declares a disk that it has destroyed under either id.

## Tests

- tests/recovery/test_restored_disks.py::test_every_disk_except_the_running_one_is_a_previous_directory
- tests/cluster/test_unmounted_disks.py::test_purge_waits_for_a_restored_disk_that_is_absent_at_the_first_start

Both cases of the finder's script now end with `retrained` and `unswept_directory`. An existing test in
tests/system/test_partial_rollbacks.py restores below a mount point, and now expects that directory too.
