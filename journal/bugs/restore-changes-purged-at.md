# A restore changes `purged_at` of every erasure

Neither a ledger nor the metadata survived, but objects did, as in a bucket. The restore repeated every purge, which changed every receipt.

Status: fixed.

## Found by

Two runs of the fault harness.

## How it showed

The checker reported 2,155 and 1,156 changed statuses.

## Cause

The empty control state counted as older than every purge.

## Fix

Such a restore reopens only the erasures whose records it reads, and [deletes what it cannot check](restore-old-disk-keeps-checkpoint.md). Having each disk store its last sweep was not needed.

## Cost

None.

## Tests

- `tests/recovery/test_erasures.py::test_restore_without_ledger_and_metadata_reopens_only_purges_with_stored_records`
