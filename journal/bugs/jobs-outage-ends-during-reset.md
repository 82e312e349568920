# An outage that ends during a reset costs a healthy unpromoted shard its checkpoints

Status: fixed.

## Found by

The independent, model-run test of the scheduler's fixes. It is a regression of [the reset of failing shards](jobs-failing-shard-blocks-purges.md).

## How it showed

The promoted shard was already retrained, and the candidate's slow retrain started again in an outage of the bucket of 78 s. It then trained 8 of 8 slices instead of 3.

## Cause

The only sign of an outage is a failing promoted retrain. Without one, 40 s of unavailable objects request a reset, which waits 20 s for the bucket and succeeds if the outage ends meanwhile.

## Fix

A trainer reports a lost base and an outage alike, so the leader needs evidence that the stores worked while a train job failed. It discards the result of the first reset, which is that evidence,
and runs the train job again. After an outage that job succeeds. If it fails again, the second reset is committed.

Rejected: trusting the stores' reports alone. They show an outage of the bucket only after a request's 20 s of retries.

## Cost

With a lost base, the first purge takes one more rewrite and one more failed train job, which is about a second for a small shard.

## Tests

`tests/control/scheduling/test_stalled_erasures.py::test_outage_that_ends_during_a_reset_leaves_the_unpromoted_shard_its_checkpoints`
