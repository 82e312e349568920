# The checkpoints in a backup can identify a purged user

If a slice trains in under 0.25 s and a retrain takes over 2 s, only the shards of a purged user may have a durable checkpoint. In a backup of
several ensembles, taken after a single purge, those shards can identify the user among candidate ids.

Status: fixed.

## Found by

The independent check of the fix for [the segments in a backup](backup-delta-segments-identify-purged-user.md).

## How it showed

Two ensembles got 15 slices of 0.2 s, five at a time. Before an erasure, every shard in a backup had the same 15 fast delta checkpoints.
After it, exactly the user's shard of each ensemble had a full, durable one.

## Cause

A train job makes a checkpoint durable every 2 s (`_train_slices` in `training/jobs.py`), which short ingest jobs never reach. A backup
keeps each checkpoint's `is_full` and `is_durable` (`CheckpointWriter.copy_checkpoints`), and placement is a public hash.

## Fix

A backup decodes each chain and encodes it again (`CanonicalCheckpointChain`), so the positions of full checkpoints depend only on the states.
A shard's copies are all durable if most of the originals are, as with slow slices, and otherwise none is.

Omitting fast checkpoints was rejected, because a restored shard would retrain from nothing. Clearing the flags is not enough, because a full
checkpoint has another size than a delta.

Two differences remain. A shard that has lost checkpoints [has fewer](backup-lost-checkpoints-identify-purged-user.md) than one that was retrained since. And a state of
over 13 MB needs slices of over 2 s to count as slow, so a retrain of slices just below that limit makes most checkpoints durable.

## Cost

The gateway holds about three training states for each shard that it copies. For 36 checkpoints of a built-in model it took 7 to 13 ms of CPU
instead of 1 to 2 ms, and wrote the same number of bytes. After a restore onto empty disks, a shard with mostly fast slices has one copy of each checkpoint.

## Tests

- `tests/cluster/test_backup_checkpoint_privacy.py::test_checkpoints_in_a_backup_do_not_identify_the_shard_of_a_purged_user`
- `tests/training/test_backup_layout.py::test_checkpoints_do_not_show_the_progress_commits_of_a_retrain`
