# A restored ensemble keeps superseded records

Corrections arrived during a backup of two ensembles. After a rollback and a restore, the promoted one kept the superseded records.

Status: fixed.

## Found by

The independent test of the health checks and alarms, run by a model.

## How it showed

Both ensembles had 2,000 records and were settled. Three records of the promoted one had their old labels.

## Cause

A backup copies one ensemble after another, and the restore took equal counts for equal records.

## Fix

Unless the cluster is known to have lost nothing since the backup, the ensembles of a backup now exchange their records, as they already did on empty disks.
Comparing digests was rejected, because existing backups have none that is independent of the layout.

## Cost

More restores with several ensembles [copy their records](restore-null-counts.md).

## Tests

- `tests/recovery/test_shards.py::test_ensembles_of_a_backup_exchange_their_records_although_their_counts_are_equal`
