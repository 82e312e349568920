# A start after a rollback of the nodes deleted every record of a replaced ensemble

If the nodes were rolled back to before an ensemble was replaced, and the metadata store was not, the stores deleted all records within seconds.

Status: fixed.

## Found by

The independent, model-run test of backup, restore and recovery, on release 0.3.0 with an existing etcd.

## How it showed

Ingest 400 records, take a snapshot, replace `default` by another ensemble, roll the data directory back, and start. None of the 12 files
with records remained, and `restore --from-disks` recovered 0 records.

## Cause

The sweeper kept old segments only in a shard whose referenced manifest was unreadable. A deleted ensemble's shards reference nothing, so
they counted as superseded, although the ensemble that superseded them was on no disk. An earlier fix of the same kind covered only batches.

## Fix

One guard, `services/store/sweep_guard.py`, now decides which unreferenced records stay. A store keeps every object with records that it
found at its start until it has read each shard's manifest once. The health has `unread_data` if that takes ten sweeps, and names the restore.
The restore needs the deleted ensemble's specification: see [that fix](restore-unread-data-of-replaced-ensemble.md).

Rejected: waiting whenever any manifest is unread, since a busy node nearly always has one. Also rejected: keeping objects that were written
after the start, since one lost manifest would then fill the disks. The first sweep reads no additional manifest, because no peer serves
before its own first sweep, and every start of a whole cluster would wait for the timeout of 3 s.

## Cost

A store with records reads every shard's manifest once after a start, and its first purge may take another round. If a manifest has no copy, a
store that restarts blocks purges until a restore. The guard checks manifests, not the segments that they list.

## Tests

- `tests/system/test_partial_rollbacks.py::test_disk_that_is_older_than_the_metadata_keeps_a_replaced_ensemble`
- `tests/services/store/test_sweep_guard.py::test_records_from_before_the_start_stay_while_a_manifest_of_any_group_is_unreadable`
