# A restore promises that nodes join an adopted prefix

After `adopt-prefix`, a refused restore says that the nodes join that prefix within seconds, and they never do.

Status: fixed.

## Found by

An independent test of the restore.

## How it showed

The repeated restore was refused until the nodes were restarted. Nothing was lost.

## Cause

A running node does not read the adoption.

## Fix

The message and the manual name the restart.

## Cost

None.

## Tests

None, because only those texts have changed.
