# The fault harness gives no report if the first erasure times out

If the initial records, the first erasure or a scenario times out, `python -m faults` ends with "generator didn't yield", and checks nothing.

Status: fixed.

## Found by

The test of the scenario `unreachable_leader` against the leader that never resigned.

## How it showed

A traceback replaced the list of violations.

## Cause

`Workload.run_clients` was a context manager that caught its own errors, also those before its `yield`.

## Fix

It is a coroutine that takes the faults as a function.

## Cost

None.

## Tests

tests/faults/test_workload.py.
