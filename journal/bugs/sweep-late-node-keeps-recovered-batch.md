# A node that misses a recovery keeps the batches of open ingests as unread data

If a cluster lost power under ingest, and started with `--skip-archive-check` while a node was off, that node could report `unread_data`.
Nothing was lost, but purges waited for `restore --from-disks`.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

Five nodes were killed under ingest, and their archive was deleted. Four started with the flag, and the fifth later. An erasure stayed
`retrained`. Without an open ingest, it was purged.

## Cause

`recovery/plan.py` listed each open ingest as skipped for the disks that did not answer, even if the recovery had committed its whole batch.

## Fix

An ingest whose whole batch was committed gets no such range. Every other object of that ingest is a copy of the batch or of a part of it.

## Cost

None. A late node still keeps a batch that no other disk had whole, because its ingest may have been acknowledged.

## Tests

- `tests/recovery/test_open_ingests.py::test_committed_batch_is_not_unread_on_an_absent_disk`
