# A backup succeeds without the unread records

While the health had `unread_data`, `expunge backup` exited with 0, although it lacked acknowledged records.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

"Wrote and verified 0 records" for a bucket that held 399.

## Cause

A backup copies what the control state refers to, and never looked at the health.

## Fix

The command reads the status after the copy. With `unread_data` it exits with 1, names the restore, and does not update the time of the last backup.
It keeps the verified files. A refusal before the copy was rejected, because it would leave the other records without a backup just before a restore.

## Cost

One more status request. Scheduled backups fail until the unread data is merged or discarded, even if it holds only duplicates.
A disk that is absent, or that has not finished its first sweep, reports no unread data.

## Tests

- `tests/cluster/test_unread_records.py::test_backup_fails_until_the_unread_records_are_merged`
