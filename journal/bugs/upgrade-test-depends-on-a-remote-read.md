# The upgrade test depends on a remote read within 1 s

On an overloaded machine, the upgrade test sometimes saw all six slices retrained instead of one. The weights were correct.

Status: fixed.

## Found by

Two full test runs, for 0.2.0 and for 0.1.0.

## How it showed

In the second run, b's trainer logged `continuing without checkpoints`, because c's store `did not answer ObjectRange: timeout_seconds=1`. The
first run logged `1 of 0 nodes must succeed`, which means that the checkpoints' node was avoided after a failed call. The rest of that log is gone.

## Cause

The test was wrong. A new leader does not know which node has a shard's checkpoints, so the job may run on another. A fast model's checkpoints
have one copy and are recomputable, so by design a job waits only 1 s for them, and not at all for a store that has just failed.

## Fix

In one variant of the test, only one node runs a trainer, so the release's checkpoint files are on the job's own disk. No assertion or limit has changed.
The other variant trains on every node, and accepts a longer retrain only if the job has logged one of those two messages.

Rejected: a longer timeout, or reading from a failed store. Each job of a wave would then wait for a frozen machine.

## Cost

The test runs twice. If the migration has already copied the checkpoints into the store's memory, the
job reads them by a call to its own store, which still has the timeout of 1 s.

## Tests

- tests/compatibility/test_upgrade.py::test_upgrade_keeps_records_erasures_and_checkpoints
