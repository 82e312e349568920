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

A whole batch [leaves no skipped range](sweep-late-node-keeps-recovered-batch.md). For a batch that was built from a partial copy, the
range lists the committed key, and no store counts that as unread.

At first, a store remembered the batches that a view had referenced. That failed if it restarted between the repair and the sweep.

## Cost

One more field in the control state and in a sweep view. A range that release 0.5.0 stored lists no key, so such a copy needs a restore.

## Tests

- `tests/simulation/recovery/test_recovery.py::test_promises_hold_across_recoveries[2001600]`
- `tests/recovery/test_open_ingests.py::test_batch_from_a_partial_copy_is_not_unread_and_the_other_copies_of_its_ingest_are`
