# A backup fails if a plug-in's `create_state` raises in the gateway

If the `create_state` of any ensemble's plug-in worked in the trainers and raised in the gateway, no backup succeeded. No release had this bug.

Status: fixed.

## Found by

A reading of [the fix for durable checkpoints](backup-checkpoints-identify-purged-user.md).

## How it showed

In a unit test, the copy of a shard ended with the plug-in's exception.

## Cause

`CanonicalCheckpointChain.copy_checkpoints` needs the initial state to decode the first delta. Before, the gateway only constructed the model.

## Fix

The copy logs the error and omits the checkpoints. It keeps the records and the model. As for the constructor, the gateway has no timeout for the call.

## Cost

After a restore from such a backup alone, each shard's first retrain starts from nothing.

## Tests

- `tests/training/test_backup_layout.py::test_copy_keeps_the_records_and_the_model_if_create_state_raises`
