# The checkpoints in a backup can identify a purged user

If a slice trains in under 0.25 s and a retrain takes over 2 s, only the shards of a purged user may have a durable checkpoint. In a backup of
several ensembles, taken after a single purge, those shards can identify the user among candidate ids.

Status: open.

## Found by

The independent check of the fix for [the segments in a backup](bug-backup-delta-segments-identify-purged-user.md).

## How it showed

Two ensembles got 15 slices of 0.2 s, five at a time. Before an erasure, every shard in a backup had the same 15 fast delta checkpoints.
After it, exactly the user's shard of each ensemble had a full, durable one.

## Cause

A train job makes a checkpoint durable every 2 s (`_train_slices` in `training/jobs.py`), which short ingest jobs never reach. A backup
keeps each checkpoint's `is_full` and `is_durable` (`CheckpointWriter.copy_checkpoints`), and placement is a public hash.

## Fix

None was built. Omitting fast checkpoints from backups would hide the difference, but a restored shard would then retrain from nothing, which the
manual excludes. Clearing the flags is not enough, because a full checkpoint has another size than a delta. A sound fix decodes each chain and
encodes it again, with full checkpoints at positions that depend only on the records.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_backup_checkpoint_privacy.py::test_checkpoints_in_a_backup_do_not_identify_the_shard_of_a_purged_user
