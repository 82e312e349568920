# Erasures during a slow wave empty the vote at its deadline

If one more user is erased in each shard that a slow wave has already retrained, no shard votes at the wave's deadline.

Status: fixed.

## Found by

The independent test of overload.

## How it showed

With 32 shards, 3 slots, retrains of 18 s and a deadline of 60 s, the vote fell from 26 to 0, and predictions got 503 for 9 s.

## Cause

The floor counted the voters that the deadline was about to drop, so early fences took the only ones that would have remained.

## Fix

An early fence must leave a voter that no deadline drops before the fenced shards, or within two retrains. The first attempt
lacked the second condition. An existing test showed that it delayed an individual erasure early in a wave, when retrains would
have added voters in time.

## Cost

Near a wave's deadline, the erasure of the last such voter waits for a retrain or for its own deadline. The rule keeps one voter,
not the floor.

## Tests

- `tests/control/test_job_progress.py::test_later_erasures_leave_a_voter_for_the_deadline_of_a_wave`
