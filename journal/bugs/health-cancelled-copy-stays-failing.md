# A cancelled copy job leaves `jobs_failing`, and a successful one hides another job's error

Status: fixed.

## Found by

An independent, model-run test, as two unconfirmed leads.

## How it showed

On a real node, a segment was unreadable while `ensemble create` copied it. After the deletion of that ensemble and the segment's repair, the health stayed `degraded`, until another job of that shard or a new leader.
In the leader's state machine, a cancelled read check did the same, and a successful copy cleared the error of a shard whose training still failed.

## Cause

A shard has one `error`, which only a successful job cleared, whatever its kind.

## Fix

`_clear_copy_failure` runs when a copy job succeeds or is no longer needed. It clears the error only if a copy job has failed, and no train job awaits its retry. Lost records still raise `objects_lost`.

## Cost

None.

## Tests

- `tests/control/scheduling/test_stalled_erasures.py::test_cancelled_read_check_leaves_no_error`
- `tests/control/scheduling/test_stalled_erasures.py::test_cancelled_copy_leaves_no_error`
- `tests/control/scheduling/test_stalled_erasures.py::test_copy_keeps_the_error_of_a_failing_training`
