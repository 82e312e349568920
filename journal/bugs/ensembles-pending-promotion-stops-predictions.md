# A pending promotion stops predictions

The backlog of an ensemble whose promotion was pending took every slot, until the deadline dropped all promoted shards.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes. It was a regression of the fix in
`bug-ensembles-steady-erasures-block-rollback.md`, and was in no release.

## How it showed

With 3 slots, a deadline of 40 s and 32 retrains of 10 s in the other ensemble, 0 of 16 promoted shards voted. Every prediction
got `no_clean_model`.

## Cause

Both ensembles shared one queue, in the order of the oldest erasure. The unpromoted ensemble had the older ones.

## Fix

A pending promotion has its own queue. While a promoted retrain waits, it holds half of the slots, rounded down, and its newest
jobs beyond that are preempted. Strict priority for the promoted ensemble was rejected, because steady erasures would block a
rollback again.

In the original script, 16 of 16 shards now vote in every sample, and all 647 predictions succeed.

## Cost

Acknowledgments still wait for the pending ensemble: 30 s of the 40 s in that script. A wave has only half of the slots meanwhile.
With a single slot, the promotion gets it only while no promoted retrain waits.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_pending_promotion_leaves_slots_to_the_retrains_of_the_promoted_ensemble`
