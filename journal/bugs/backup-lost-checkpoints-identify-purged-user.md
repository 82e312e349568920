# After a loss of checkpoints, a backup can identify a purged user

If a store's crash loses checkpoints but no models, only the shards that were retrained since have them in a backup. In a backup of several
ensembles, taken after a single purge and no ingest, those shards can identify the user among candidate ids.

Status: fixed.

## Found by

The independent test of [the fix for durable checkpoints](backup-checkpoints-identify-purged-user.md), whose entry had predicted it.

## How it showed

With the model `network`, the only store was killed within 20 s of the training, and a user of shard 2 was then purged. The four shards of the
backup had 0, 0, 12 and 0 checkpoints. Without the kill, or with the default model, each had 12.

## Cause

Fast checkpoints stay in one store's memory for 20 s. A shard whose model survives is not retrained, and
`CanonicalCheckpointChain.copy_checkpoints` omits the checkpoints that it cannot read.

## Fix

[A backup has no checkpoints](../decisions/backups-without-checkpoints.md).

An earlier attempt failed. A prototype made the copy train the slices whose checkpoints are missing, and a shard that had lost all 12 got them
back. But the gateway then runs `train_slice`, and one untrained record on which a plug-in raises made the copy fail. The training
can also outlast the pin of 60 s, and it reads the rewritten segments, which the gateway has already sent.

Two others were rejected without a test. Omitting all checkpoints when one shard lacks some would affect nearly every backup under ingest or erasures.
A background retrain after a store's start would only shorten the exposure.

## Cost

After a restore onto empty disks, each shard's first job trains every slice.

## Tests

- `tests/cluster/test_backup_lost_checkpoint_privacy.py`
