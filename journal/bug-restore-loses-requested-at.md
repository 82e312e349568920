# An erasure loses `requested_at` with the metadata store

If the metadata store is lost before an erasure is purged or backed up, its `requested_at` is null after the restore.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

After `restore --from-disks` without the metadata, the field was null.

## Cause

Until the purge, the value is only in the control state. The ledger entry has no such field.

## Fix

None was built. It needs a new format of the ledger's entries, which are chained by their digests.

## Cost

The report omits that erasure's days from the request to the purge. Receipts do not sign the field.

## Tests

- `tests/recovery/test_lost_evidence.py::test_unpurged_erasure_keeps_requested_at`
