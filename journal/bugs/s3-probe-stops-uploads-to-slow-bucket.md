# With several endpoints, the bucket probe stops uploads to a slow bucket

If nodes use different S3 endpoints, a restarted store uploads nothing while a PUT takes over 1.5 s, or while the endpoints of a majority fail.
After a rolling restart, ingest and retraining can then stop (OP16, P7). Use one endpoint on every node.

Status: fixed.

## Found by

The independent test of the storage fixes.

## How it showed

Three nodes restarted on a healthy bucket, whose PUTs then took 1.7 s. Ingest failed, no erasure was retrained, and about 50 empty probes stayed in the bucket.
Before [the check of uploads](s3-node-runs-before-its-probe.md), ingest took 3.5 s.

## Cause

The store repeats the probe that its supervisor has passed, with a timeout of 1.5 s and no retry.

## Fix

A probe that a majority has seen is recorded in the data directory, and a store with that endpoint needs no other. Otherwise its probe has 10 s for each request.

## Cost

One small file, `confirmed-bucket`. Its loss costs one probe.

## Tests

- `tests/system/test_upload_endpoint_check.py::test_slow_bucket_accepts_records_through_one_endpoint_for_each_node`
