# After hundreds of medium lists, each leader stalls and is deposed

Status: open.

## Found by

The independent, model-run test of limits.

## How it showed

After 800 lists of 3,000 ids on 4,096 shards were purged, the leader changed about every 12 s, and single erasures took 2 to 15 s. One of three runs had not recovered after 130 s. Predictions continued.

## Cause

The state has one result for each pair of erasure and shard. Purged erasures leave it 2,000 at a time whatever their results, so one iteration deletes 1.7 million keys. A standby takes over first, and repeats the step.

## Proposed fix

Bound each such write by its results, and refuse lists with 429 above a total of results. The test checks the bound, not the stall.

No fix was attempted, for lack of time.

## Tests

- `tests/control/leader/test_history_size.py::test_write_of_purged_erasures_is_bounded_by_their_results`
