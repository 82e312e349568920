# A member that was added after the snapshot damages the recovered cluster

After a rollback of every disk, a machine that joined the quorum after the snapshot imposes its old quorum when it starts. The cluster loses its
fault tolerance or stops, and etcd can crash at every start. Empty such a machine's data directory before it starts.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

In each case a, b and c had recovered by themselves and were serving, until the later machines started with their disks.

| Before the rollback | Result |
|---|---|
| d was added | d is a member again, and its etcd never answers. |
| d replaced a | a leaves the quorum, so two etcd members remain. In one of two runs, a restart then made c's etcd panic with "member unknown" at each start, and every request got 503. |
| d and e replaced a and c | Every request gets 503 with `metadata_rolled_back`, predictions included. |

## Cause

`QuorumKeeper` adopts the record with the highest generation, and a recovery does not raise the generation above those of the abandoned history.
The start counters do not mark d's disk as old either, because the rolled-back peers know no counter for it. Its etcd member therefore starts
with the other history's log and the same cluster id. It probably publishes its attributes, which the members that never added it cannot apply.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_member_from_abandoned_history.py::test_member_that_was_added_after_the_snapshot_leaves_the_recovered_quorum_intact
