# One lost trainer in an outage of the bucket resets a healthy promoted shard

Status: fixed.

## Found by

The independent, model-run test of the scheduler's fixes. It was a regression of [the reset of failing shards](jobs-failing-shard-blocks-purges.md), and never released.

## How it showed

The bucket answered 503 for 95 s, and one node was restarted at 85 s. The shard whose job ran there trained 8 of 8 slices instead of 3, and its erasure's counts stayed unknown.

## Cause

The 40 s before a reset counted from the first failure of any kind, so one failure that was not transient sufficed.

## Fix

They count from the first failure that is not transient, and each transient one restarts them.

## Cost

A promoted shard whose own failures alternate with unavailable objects is not reset until 40 s pass without the latter.

## Tests

- `tests/control/scheduling/test_stalled_erasures.py::test_one_other_failure_in_a_long_outage_resets_no_promoted_shard`
