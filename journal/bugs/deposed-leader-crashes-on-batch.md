# A deposed leader crashes on its successor's batch

Status: fixed.

## Found by

The simulation, with seed 1000254 of [0.8.0's scheduler](../decisions/one-scheduler.md). Eight freezes of a real leader did not show it.

## How it showed

A leader that had been frozen raised `IndexError`, and its controller exited. Nothing was lost, because it could no longer commit.

## Cause

Until its next commit fails, a deposed leader issues the attempt ids that its successor has issued too. So it accepted the commit of a batch whose routes were those of an ensemble with more shards.

## Fix

The leader closes an attempt whose routes name a shard that its catalog lacks, and the gateway repeats the batch. Routes that fit do no harm, since the commit fails.

## Cost

The routes of a batch are decoded twice.

## Tests

`tests/control/test_foreign_batches.py`, which raises the `IndexError` without the fix
