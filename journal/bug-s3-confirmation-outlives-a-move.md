# After a move of the bucket, a node with the old endpoint acknowledges records

If the bucket was copied to another S3 server, a node that keeps the old endpoint and starts before its peers can acknowledge records that no other
node can read, until its next probe (P7). Copy its new objects to the bucket of the cluster.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

A stopped cluster of three moved to a second Garage, and one configuration was not updated. That node acknowledged records and then exited.
The health had `objects_lost`, and `export` failed.

## Cause

`check_upload_endpoint` compares no endpoints if [`confirmed-bucket`](bug-s3-probe-stops-uploads-to-slow-bucket.md) names the node's own. The file
does not record which endpoints the peers had then. So [an earlier bug](bug-s3-node-runs-before-its-probe.md), which 0.6.0 had fixed, has returned.

## Fix

None yet.

## Cost

None.

## Tests

Expected to fail:

- `tests/system/test_outdated_bucket_confirmation.py`
