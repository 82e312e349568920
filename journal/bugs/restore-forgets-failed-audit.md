# A restore uses the checkpoints of a shard that failed its audit

A backup was taken during the repair of a failed audit. Its restore used the faulty checkpoint again, and the cluster was `healthy`.

Status: fixed.

## Found by

The independent test of suspected bugs, run by a model.

## How it showed

A plug-in miscomputed one slice once. After the restore the score was 1.000 in place of 0.314, and a manual audit failed.

## Cause

A copy of a shard took its checkpoints whatever the audit had shown, and a restore kept no result of an audit.

## Fix

The copy of such a shard has no model and no checkpoint, and says why in a new field with a default. A restore treats a shard likewise if the backup or the old control state says so, and the repair and its audit continue after the start.

The first version took every pending retrain from nothing for a failed audit. Dropped checkpoints cause one too, so the snapshot now says which it is.

A backup from before the failed audit still has the faulty model, as the cluster had then. The next background audit finds it again.

## Cost

Such a shard is trained from nothing, even if its repair had finished since the backup.

## Tests

- `tests/training/test_shard_restore.py::test_backup_during_the_repair_of_a_failed_audit_restores_no_model_and_no_checkpoint`
- `tests/recovery/test_shards.py::test_restore_during_the_repair_of_a_failed_audit_continues_the_repair`
