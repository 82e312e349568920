# A restore's space check omits the backup's models

Status: fixed.

## Found by

The entry of [an earlier fix](restore-space-check-omits-ensemble-copy.md), which named the gap.

## How it showed

Four models of `network`, of 2 MiB each, were restored with room for half of them. The check passed, and the restore failed later.

## Cause

The estimate counted records and durable checkpoints only.

## Fix

It also counts each model of the backup.

It remains an estimate. Checkpoints with one copy are not counted, another program can take the space, and a shard that turns out to be damaged needs a copy. A restore that runs out of space loses nothing, and is repeated.

## Cost

A model that a later erasure keeps from being written is counted too.

## Tests

`tests/cluster/test_restore_free_space.py::test_restore_counts_the_models_of_its_backup`
