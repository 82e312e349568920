# After a loss of checkpoints, a backup can identify a purged user

If a store's crash loses checkpoints but no models, only the shards that were retrained since have them in a backup. In a backup of several
ensembles, taken after a single purge and no ingest, those shards can identify the user among candidate ids.

Status: open.

## Found by

The independent test of [the fix for durable checkpoints](bug-backup-checkpoints-identify-purged-user.md), whose entry had predicted it.

## How it showed

With the model `network`, the only store was killed within 20 s of the training, and a user of shard 2 was then purged. The four shards of the
backup had 0, 0, 12 and 0 checkpoints. Without the kill, or with the default model, each had 12.

## Cause

Fast checkpoints stay in one store's memory for 20 s. A shard whose model survives is not retrained, and
`CanonicalCheckpointChain.copy_checkpoints` omits the checkpoints that it cannot read.

## Fix

None yet.

## Cost

None.

## Tests

- `tests/cluster/test_backup_lost_checkpoint_privacy.py` (expected to fail)
