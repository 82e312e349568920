# The archive's `changes/` leaks files, and a versioned bucket is checked six times a second

Erasures during ingest left files in the archive for ever. Each check of a versioned bucket left two more versions in it.

Status: fixed.

## Found by

The independent review of the code, and the independent test of the guards.

## How it showed

2 to 10 files in place of one after some hundred erasures. 170 checks in 30 s, where the manual says one every 10 s.

## Cause

Two concurrent writes of the change number deleted the same predecessor. The bucket remembered only a check that had passed.

## Fix

After its write, each writer deletes every known number but the highest, including those that were listed at the opening. A lock would have
made an acknowledgment wait for another write. The bucket remembers either verdict for 10 s. A check that gets no answer is still
repeated at once, so that one lost request does not stop ingest.

## Cost

Writes resume up to 10 s after versioning is turned off.

## Tests

- tests/storage/test_ledger_archive.py::test_concurrent_writes_leave_one_change_number_and_remove_leaked_ones
- tests/storage/test_bucket.py::test_versioned_bucket_is_checked_once_in_each_interval
