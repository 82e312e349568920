# After the finalization, one worker of the old release crashes every leader

Status: fixed.

## Found by

The independent, model-run tests of buckets and of suspected bugs, with `faults/next_build.py`.

## How it showed

An old worker was paused until the status omitted it, the upgrade was finalized, and the worker resumed. Each leader exited at its poll, 14 to 30 times in 45 s, and no erasure was acknowledged. The worker kept running.

## Cause

The leader checks a trainer's release with the function by which a process checks its own. That raises an `InvariantError`, which the leader takes for a fault of its own state. The gateway's enrollment had already translated it.

## Fix

The poll fails with `InvalidInputError`, on which a trainer of 0.8.0 exits, and its worker with it. The other `InvariantError`s of `control/` were read, and none depends on a caller's values.

## Cost

None.

## Tests

- `tests/control/test_outdated_callers.py`, which raises the leader's error without the fix
