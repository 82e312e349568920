# A damaged segment in the bucket is `healthy` until it is read

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

After one byte of a segment had changed in the bucket, the health had no problem until an audit read it.

## Cause

Only the nodes' disks had a scrub.

## Fix

Each store reads the objects for which it ranks first (`services/store/bucket_scrubber.py`), and a damaged one raises `objects_lost`. The bucket has the only copy, so
the repair still needs a backup, but the operator learns of the loss while the backups have the records. The share of a node that is down waits for its return.

## Cost

For each store, at most one GET in 2 s and 1 MB/s, besides the manifests, with a pause of 30 s after each pass.

## Tests

- `tests/services/store/test_store_reports.py::test_scrub_reports_a_damaged_object_in_the_bucket_that_nothing_reads`
