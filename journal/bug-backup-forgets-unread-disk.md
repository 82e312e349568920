# After a change of leader, `backup` succeeds without known unread records

If the node with unread records is down and the leader changes, the health loses `unread_data`, and `backup` exits with 0 although it lacks those records.
Start that node, and merge them first.

Status: open.

## Found by

The independent test of backup and restore.

## How it showed

One of five nodes had unread records, and `backup` exited with 1, also after that node was killed. After the leader was killed too, it printed "Wrote and
verified 1 records" and exited with 0. An erasure still had no counts, so the new leader knew of the unread records.

## Cause

[An earlier fix](bug-backup-omits-unread-records.md) reads the health, and `_describe_kept_records` uses only the reports that this leader has received.
The committed findings of `UnreadDiskTracker` do not reach the health.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_backup_absent_unread_disk.py::test_backup_fails_while_a_disk_with_known_unread_records_is_absent
