# The repaired copy of a recovered batch stops purges

If a disk was replaced just after an automatic recovery, purges waited for a restore, although no record was unread.

Status: fixed.

## Found by

The simulation of recoveries, with seed 2001659.

## How it showed

One store stayed at sweep round 5 while the others reached 92, and nine erasures were never purged.

## Cause

A recovery commits the batch of an open ingest under its old key, and that attempt counts as unread on every disk that the recovery
has not read. A repair copied the batch to a new disk. After its compaction, the store kept the copy as unread data.

## Fix

A store remembers the batches that a view has referenced, and does not count them as unread.

## Cost

The memory is not durable. A store that restarts between the repair and the sweep still keeps the batch, and reports `unread_data`.

## Tests

- `tests/simulation/recovery/test_recovery.py::test_promises_hold_across_recoveries[2001600]`
