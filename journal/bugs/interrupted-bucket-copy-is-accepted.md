# A copy of the bucket that lacks only a segment is accepted

Status: fixed.

## Found by

The independent, model-run test of the restore fixes.

## How it showed

A copy was interrupted before its last object. The cluster led on it and acknowledged an ingest, so neither bucket was complete.

## Cause

[The check of a moved bucket](outdated-bucket-copy-is-accepted.md) looked only for manifests and batches, which precede a shard's segments in key order.

## Fix

It also reads each manifest, and looks for the objects that hold its records. A manifest that does not match its digest counts as missing.

## Cost

One read for each shard, 32 at a time, at the first election in another bucket.

## Tests

- `tests/system/test_outdated_bucket_copy.py::test_copy_that_lacks_the_last_records_is_refused_until_it_is_repeated`
