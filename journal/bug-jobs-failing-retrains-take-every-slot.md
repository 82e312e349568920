# Retrains that keep failing can take every slot

If more promoted shards keep failing than there are slots, their retries can keep later erasures of other shards from being retrained.

Status: open.

## Found by

A test of the fix in `bug-ensembles-failing-promoted-model-blocks-build.md`. It ran in simulated time, and not on real processes.

## How it showed

Seven shards failed after 0.5 s on two slots. A later erasure's shard got no job in 120 s.

## Cause

A failed job is queued again after 1 s, with the priority of its oldest erasure.

## Fix

None was attempted. A longer delay or a lower priority would also slow the recovery from an outage of the stores, and needs the
fault tests.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_shard_is_retrained_although_the_retries_of_others_could_fill_every_slot`
