# A node with another bucket acknowledges records until its probe is answered

A node whose `[cluster.s3]` names another endpoint with a bucket of the same name, and which starts before its peers, runs until its next probe.
It can acknowledge records that no other node can read (P7). Copy its objects to the bucket of the cluster.

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

After a stop of three nodes, the misconfigured one started first. In both runs it acknowledged one record that it had written to the other bucket, and
then exited.

## Cause

A start continues if `check_peer_bucket` has no result. `wait_for_peer_bucket` repeats it every 5 s, while the node's processes already serve.

## Fix

Before its first upload, a store asks the peers for their endpoints. If one differs, it uploads only after a probe that a majority has seen. Until then
the gateway or trainer uses the next store. An upload needs a leader's attempt, so the peers run by then.

Holding back every process until the probe has a result was rejected: it stops a start, and predictions, during an outage of the bucket. So was a probe for
every node, whose timeout of 1.5 s would stop ingest on a slow bucket. One endpoint that leads to another bucket on each machine is therefore still found
only by the supervisor's probe.

## Cost

The first upload of a store takes one more round trip, or 2 s if a peer is silent.

## Tests

- `tests/system/test_undecided_bucket_probe.py::test_node_uploads_no_record_before_the_quorum_sees_its_bucket`. It replaces a test that required the node not
  to join, and checks the loss itself.
