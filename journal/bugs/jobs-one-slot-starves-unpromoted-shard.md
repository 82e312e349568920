# With one slot, periodic erasures starve some unpromoted shards

With one training slot and erasures at a fixed period, some shards of an unpromoted ensemble were not retrained, so no erasure was `retrained` or purged.

Status: fixed.

## Found by

A test of the leader in simulated time.

## How it showed

A real cluster with slices of 7 s got an erasure every 5 s. Two of its four unpromoted shards finished no job in 400 s.

## Cause

The share of the slot's time went to whichever job was running. Each preemption rotates the queue, so the same shards got every grant.

## Fix

With one slot, a grant for a retrain goes to the due shard with the oldest result.

## Cost

A grant can wait until the running job ends or is preempted.

## Tests

- `tests/control/test_single_slot.py::test_every_unpromoted_shard_is_retrained_under_periodic_erasures`
