# An old disk keeps a purged user's checkpoint after a restore

Without the metadata, nothing may show that a disk predates a purge. It could hold a checkpoint of that user and none of the records, while the erasure stayed `purged`.

Status: fixed.

## Found by

A review of the known gaps of recovery.

## How it showed

The checkpoint and the model were still on the disk after the restore, until the first sweep.

## Cause

A restore compares only records with the ledger. A checkpoint's key does not date it, and its manifest may be on another disk.

## Fix

A restore without the metadata ([now every restore](restore-with-metadata-keeps-purged-objects.md)) deletes what it cannot compare: old checkpoints and models, and records that it was not meant to merge. Its new shards have the valid checkpoints by then.
Damaged and unknown objects stay, as unread data. Reopening every purge [changed every receipt](restore-changes-purged-at.md).

## Cost

Such a restore waits for those deletions.

## Tests

- `tests/cluster/test_restore_after_losses.py::test_old_disk_without_records_keeps_no_checkpoint_of_a_purged_erasure`
