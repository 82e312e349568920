# The disk reserve stops a build that fits

A build on disks that were 28% full never ended, and ingest then got `disk_full` with 40% free.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes. It was a regression of the fix in
`bug-jobs-full-disk-blocks-erasures.md`, and was in no release.

## How it showed

With 600,000 records on disks of 240 MiB, `build_progress` stayed at 0.375, and the copy jobs failed with "no room".

## Cause

Each batch had to leave room for a second copy of all batches. That makes ingest wait for compaction. But a build's copies are
batches too, and it compacts none until it has all of them.

## Fix

The batches of copy jobs do not count toward that reserve. They must still leave the fixed reserve, the largest shard and the room
to compact the ingested batches. Compacting during the copy was rejected as too large a change of the scheduler.

In the original script, the build now ends, the disks are 61% full, and every ingest succeeds.

## Cost

As in 0.3.0, nothing reserves the space to compact a build's batches, so a build that does not fit fails in its train jobs. That
case and the copies after a restore were not run.

## Tests

- `tests/services/store/test_disk_reserve.py::test_copied_batches_of_a_build_neither_need_nor_raise_the_reserve_for_compaction`
- `tests/services/store/test_disk_reserve.py::test_copied_batches_leave_the_space_to_compact_ingested_ones`
