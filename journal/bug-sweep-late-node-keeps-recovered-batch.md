# A node that misses a recovery keeps the batches of open ingests as unread data

If a cluster loses power under ingest, and starts with `--skip-archive-check` while a node is off, that node can report `unread_data`.
Nothing is lost, but purges wait for `restore --from-disks`.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

Five nodes were killed under ingest, and their archive was deleted. Four started with the flag, and the fifth later. An erasure stayed
`retrained`. Without an open ingest, it was purged.

## Cause

`recovery/plan.py` lists each open ingest as skipped for the disks that did not answer, even if the recovery has committed its whole batch.

## Fix

None yet. An ingest whose whole batch was committed needs no such range.

## Cost

None.

## Tests

- `tests/recovery/test_open_ingests.py::test_committed_batch_is_not_unread_on_an_absent_disk`
