# The repetition of an interrupted restore is refused although there is room

A restore was interrupted on a nearly full disk. Its first repetition deleted the interrupted attempt's objects, and then refused with `no room`.

Status: fixed.

## Found by

The independent check of the fixes of the restore, run by a model.

## How it showed

The disk was only 40% full after the refusal.

## Cause

The space check of [an earlier fix](restore-interruption-fills-disk.md) used the `free_bytes` from before the deletion. The script for that bug repeats the restore twice, so it did not notice.

## Fix

The restore asks the stores for their free space directly before the check.

## Cost

One more request to each store.

## Tests

- `tests/cluster/test_restore_free_space.py::test_repeated_restore_counts_the_space_that_it_has_freed`
