# An erasure loses `requested_at` with the metadata store

If the metadata store is lost before an erasure is purged or backed up, its `requested_at` is null after the restore.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

After `restore --from-disks` without the metadata, the field was null.

## Cause

Until the purge, the value is only in the control state. The ledger entry has no such field.

## Fix

A ledger entry stores each erasure's `requested_at` and `deadline_seconds`. Both are appended fields with defaults, and a stored entry is
never encoded again, so the digests of earlier entries stay valid.

## Cost

Up to 18 bytes for each erasure in the ledger and its archive. An unpurged erasure of 0.5.0 or earlier can still lose the value.

## Tests

- `tests/recovery/test_lost_evidence.py::test_unpurged_erasure_keeps_requested_at`
- `tests/system/test_reported_facts.py::test_unpurged_erasure_keeps_its_times`
