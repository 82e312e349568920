# After one failed DELETE at its start, SIGTERM never stops a node

Status: open if the signal coincides with the failure, and fixed otherwise. Release 0.8.0 has it too.

## Found by

The independent, model-run test of [starts with a throttled bucket](rollback-misses-start-before-outage.md).

## How it showed

One DELETE of a node's check of its bucket got a 503, and the cluster became healthy. Every later SIGTERM killed the node's processes without draining, and they were restarted. Nothing was lost.

## Cause

The supervisor took `task.cancelling()` for an earlier signal. In Python 3.11, that count stays set if a `TaskGroup`'s child fails while the group exits, as in `delete_keys`.

## Fix

The supervisor keeps its own flag, so no group in its task matters. No other code reads `cancelling()`.

## What remains

If the signal arrives within about a millisecond of the failure, the group raises the failure in place of the cancellation, and the check of the bucket suppresses it. The node then starts, and only SIGKILL stops it.
The independent, model-run test of the fix showed that by timing its signals. Running the deletions with `gather` should fix it, and has not been tried.

## Cost

None.

## Tests

- `tests/cluster/test_stop_signal.py::test_only_a_second_signal_kills_after_a_handled_failure`
- `tests/cluster/test_stop_signal.py::test_cancellation_survives_a_simultaneous_failure_of_a_deletion`, which is expected to fail
