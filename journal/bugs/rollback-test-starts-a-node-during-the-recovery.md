# A rollback test starts its late node during the recovery

A test of a member from an abandoned history failed now and then with `metadata_rolled_back`.

Status: fixed.

## Found by

The full test suite on a busy machine.

## How it showed

The logs show that the late node started 0.1 s before the others first examined the disks.

## Cause

The test waited until three nodes listened, not until they had recovered. A recovery that sees a disk with later objects refuses, and asks for a restore,
as it must.

## Fix

The three nodes do not list the late one, and the test waits for an acknowledged erasure before it starts that node. Waiting alone failed, because a
recovery waits for the store of each listed node. A second test keeps the original order, and ends early if the cluster asks for a restore.

## Cost

None.

## Tests

- `tests/system/test_member_from_abandoned_history.py::test_member_that_was_removed_after_the_snapshot_rejoins_the_recovered_quorum`
- `tests/system/test_member_from_abandoned_history.py::test_member_that_was_removed_after_the_snapshot_starts_during_the_recovery`
