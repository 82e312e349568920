# Retrains that keep failing can take every slot

If more promoted shards keep failing than there are slots, their retries can keep later erasures of other shards from being retrained.

Status: fixed.

## Found by

A test of the fix in `bug-ensembles-failing-promoted-model-blocks-build.md`. It ran in simulated time, and not on real processes.

## How it showed

Seven shards failed after 0.5 s on two slots. A later erasure's shard got no job in 120 s.

## Cause

A failed job is queued again after 1 s, with the priority of its oldest erasure.

## Fix

Once a shard's training has failed three times in 8 s or more, its retry is queued behind the erasures that had arrived when its
last attempt started. Failing shards take turns. The delay of 1 s is unchanged.

## Cost

After a long outage of the stores, the shards that failed during it retrain in the order of their failures, not of their deadlines.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_shard_is_retrained_although_the_retries_of_others_could_fill_every_slot`
