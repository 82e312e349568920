# A bucket that refuses only reads leaves the cluster healthy

If an S3 bucket accepted writes, listings and deletions, but answered every read of an object with an error, the health stayed `healthy`, although no shard could retrain.

Status: fixed.

## Found by

A review of the conditions of `healthy`.

## How it showed

With 403 for each GET of an object, an erasure was acknowledged, its shard stayed dropped, and the status had no `bucket_failing`.

## Cause

Only a store's own requests set `PollSweep.bucket_error`: writes, listings and deletions. Trainers and predictors read the bucket directly, and told their
store only of an absent or damaged object.

## Fix

A process reports every failed read to its store, as it reports an absent object. `BucketVerifier` reads that object itself, and repeats the read every
10 s. The store reports the error until the object is readable or unreferenced. A transient failure therefore raises no problem, and neither does a
successful write clear one, as it would have with the existing field. A policy that denies only some keys is found too.

## Cost

Each object whose read has failed is read once more in full. A 500 is retried for 20 s by the reader and again by the store, so the problem appears after
about 40 s. A bucket that nothing reads is not checked.

## Tests

- `tests/system/test_unreadable_bucket.py::test_health_reports_the_bucket_while_retraining_cannot_read_it`
- `tests/services/store/test_store_reports.py::test_failed_read_is_reported_until_the_object_is_readable`
