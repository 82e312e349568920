# An upgraded node uploads to another bucket while its peers are silent

If a node's first start after an upgrade from 0.6.0 has an S3 endpoint with a copy of the bucket, and no peer's supervisor answers, it acknowledges records
that the cluster's bucket lacks (P7). Copy its objects to the bucket of the cluster.

Status: fixed.

## Found by

The [review of the fault tests](../decisions/fault-test-review.md).

## How it showed

In two runs of two, three supervisors were paused when the fourth node was upgraded. Only the other bucket had the acknowledged record.

## Cause

[The fix for silent peers](s3-silent-peers-skip-the-probe.md) needs the file `confirmed-bucket`, which 0.6.0 did not write.

## Fix

A store without a recorded probe uploads nothing while its peers are silent, unless it is the only member. It also asks the members of the
quorum, so a node whose configured peers were all replaced still gets an answer.

## Cost

Such a store's first upload needs the supervisor of a peer.

## Tests

- `tests/system/test_unconfirmed_bucket.py`
