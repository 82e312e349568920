# A node with another bucket acknowledges records until its probe is answered

A node whose `[cluster.s3]` names another endpoint with a bucket of the same name, and which starts before its peers, runs until its next probe.
It can acknowledge records that no other node can read (P7). Copy its objects to the bucket of the cluster.

Status: open.

## Found by

The independent test of copies and their storage.

## How it showed

After a stop of three nodes, the misconfigured one started first. In both runs it acknowledged one record that it had written to the other bucket, and
then exited.

## Cause

A start continues if `check_peer_bucket` has no result. `wait_for_peer_bucket` repeats it every 5 s, while the node's processes already serve.

## Fix

None was built. Holding back every process until the probe has a result would stop a start during an outage of the bucket, and predictions with it.
Only the writes to the bucket may wait, which needs the supervisor's result in the processes that ingest and train.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_undecided_bucket_probe.py::test_node_does_not_join_before_the_quorum_sees_its_bucket
