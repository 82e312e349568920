# The manual omits that a restore can lose the counts of an erasure in flight

Status: fixed.

## Found by

The independent, model-run check of recorded histories.

## How it showed

Two erasures that were in flight when the cluster was killed had null counts after the restore, although the metadata had survived. Their users were erased.

It repeats if SQLite is locked, an erasure is sent, and the cluster is killed and restored from its disks. An erasure that had been answered with 202 kept its count.

## Cause

This is intended. An erasure reaches the ledger before the metadata, and an entry that the metadata lacks also occurs with rolled-back metadata, where a job may
already have removed some of its records. `recovery/erasures.py` then reports no count, where another could be too low. It does the same if an object that the metadata names is gone.

## Fix

`docs/reference/restore-results.md` lists both cases. The code is unchanged.

## Tests

None was added.
