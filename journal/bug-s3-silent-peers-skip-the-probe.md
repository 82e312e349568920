# A store skips the bucket probe if no peer answers

If no peer's supervisor answers at its first upload, a node whose S3 endpoint has another bucket of the same name acknowledges records that no other
node can read (P7). Copy its objects to the bucket of the cluster.

Status: open.

## Found by

The independent test of the storage fixes.

## How it showed

The node started while the other supervisors were paused. An acknowledged record was only in its own bucket.

## Cause

`check_upload_endpoint` accepts an empty list of reports, and the store keeps that result.

## Fix

None was built.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_upload_endpoint_check.py::test_store_uploads_nothing_to_another_bucket_while_no_peer_reports_its_endpoint
