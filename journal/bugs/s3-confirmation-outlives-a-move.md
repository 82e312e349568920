# After a move of the bucket, a node with the old endpoint acknowledges records

If the bucket was copied to another S3 server, a node that keeps the old endpoint and starts before its peers can acknowledge records that no other
node can read, until its next probe (P7). Copy its new objects to the bucket of the cluster.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

A stopped cluster of three moved to a second Garage, and one configuration was not updated. That node acknowledged records and then exited.
The health had `objects_lost`, and `export` failed.

## Cause

`check_upload_endpoint` compares no endpoints if [`confirmed-bucket`](s3-probe-stops-uploads-to-slow-bucket.md) names the node's own. The file
does not record which endpoints the peers had then. So [an earlier bug](s3-node-runs-before-its-probe.md), which 0.6.0 had fixed, has returned.

## Fix

The file also names the endpoint of each peer that saw the probe. If one of them reports another endpoint, the store probes again.
So it does if none of them answers: the first attempt kept the confirmation after all of them were replaced (`tests/services/test_peer_bucket_quorum.py`).

## Cost

The first upload after a start waits up to 2 s for the reports of the peers.

## Tests

- `tests/system/test_outdated_bucket_confirmation.py`
