# In an outage of the bucket, one erasure stops all predictions

Status: open.

## Found by

The independent, model-run test of buckets.

## How it showed

With the `s3` store answering 503, one erasure stayed `queued`. Near its deadline, the leader dropped most clean shards, or every predictor answered 503.

## Cause

No node keeps the models of a fused ensemble. The sum without one shard needs that shard's model or all others, and both come from the bucket.

## Proposed fix

Let the owners keep each voting model in their store's cache, as a file that the sweep covers.

No fix was attempted, for lack of time.

## Tests

- `tests/services/test_sums_in_bucket_outage.py::test_reducer_without_a_partial_sum_adds_the_remaining_voters`
