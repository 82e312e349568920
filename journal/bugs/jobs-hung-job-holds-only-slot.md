# A hung unpromoted job holds the only slot for longer than the deadline

With one training slot, a hung job of an unpromoted ensemble kept the promoted retrains waiting for its whole timeout, which doubled without limit.

Status: fixed.

## Found by

A reading of the code, and the independent check of the tests of blocked trainers.

## How it showed

On a real cluster, no erasure was retrained during the first timeout of 300 s. In a test of the leader, the next wait was 592 s.

## Cause

A job that has earned its share of the slot's time is never preempted, and each timeout of a shard doubles the next.

## Fix

While a retrain waits for the only slot, an unpromoted train or audit job fails after half of the deadline without progress, or after its
first timeout if that is longer. On a real cluster, the second hang ended after 450 s.

Preemption was rejected: the job would never fail, so no reset would let purges finish. A shorter limit would fail a valid slice of 420 s.

## Cost

Retrains can still wait 450 s by default, because a hang looks like a long slice. Two slots avoid that. On one slot, a first training
with a longer slice fails whenever a retrain waits.

## Tests

- `tests/control/test_single_slot.py::test_hung_unpromoted_job_delays_a_promoted_retrain_by_half_of_the_deadline_at_most`
- `tests/control/test_single_slot.py::test_slice_of_420_seconds_finishes_while_promoted_retrains_wait`
