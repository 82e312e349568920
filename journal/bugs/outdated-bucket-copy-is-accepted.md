# Killed nodes accept an earlier copy of their bucket

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

The bucket was copied while the nodes ran. They were killed and started on the copy, had `objects_lost`, and acknowledged new records into it. Neither bucket was then complete.

## Cause

A node writes a marker at its start and at its stop, so the copy had the last marker of a killed node.

## Fix

Each controller stores the bucket with which it last saw the cluster run. At a start with another one, it leads only if that has every manifest and batch of the control state. No ingest can start before that.

Rejected: the same check at every start, because one lost object would then stop all erasures.

## Cost

One listing of the bucket at the first start after a move. A move within the upgrade from 0.8.0 is not checked, since no previous bucket is stored yet.

## Tests

`tests/system/test_outdated_bucket_copy.py`
