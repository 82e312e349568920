# An outage that ends during a reset costs a healthy unpromoted shard its checkpoints

Status: open.

## Found by

The independent, model-run test of the scheduler's fixes. It is a regression of [the reset of failing shards](jobs-failing-shard-blocks-purges.md).

## How it showed

The promoted shard was already retrained, and the candidate's slow retrain started again in an outage of the bucket of 78 s. It then trained 8 of 8 slices instead of 3.

## Cause

The only sign of an outage is a failing promoted retrain. Without one, 40 s of unavailable objects request a reset, which waits 20 s for the bucket and succeeds if the outage ends meanwhile.

## Why it is open

A trainer reports a lost base and an outage alike, and the replicated stores give `object_unavailable` for both. The leader needs positive evidence that the stores work, such as a
job or a probe that has succeeded since the first failure. That was not written. The reset stays, because without it a lost base blocks every purge for ever, and this costs only training time.

## Tests

- `tests/control/scheduling/test_stalled_erasures.py::test_outage_that_ends_during_a_reset_leaves_the_unpromoted_shard_its_checkpoints`, expected to fail
