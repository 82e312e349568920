# A store skips the bucket probe if no peer answers

If no peer's supervisor answers at its first upload, a node whose S3 endpoint has another bucket of the same name acknowledges records that no other
node can read (P7). Copy its objects to the bucket of the cluster.

Status: fixed.

## Found by

The independent test of the storage fixes.

## How it showed

The node started while the other supervisors were paused. An acknowledged record was only in its own bucket.

## Cause

`check_upload_endpoint` accepts an empty list of reports, and the store keeps that result.

## Fix

A store whose endpoint differs from [the recorded one](s3-probe-stops-uploads-to-slow-bucket.md) uploads nothing while its peers are silent.

## Cost

None. The first fix missed [a node that has never passed a probe](s3-upgraded-node-skips-the-probe.md).

## Tests

- `tests/system/test_upload_endpoint_check.py::test_store_uploads_nothing_to_another_bucket_while_no_peer_reports_its_endpoint`
