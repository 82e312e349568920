# After a change of leader, `backup` succeeded without known unread records

If the node with unread records was down and the leader changed, the health lost `unread_data`, and `backup` exited with 0 although it lacked those records.

Status: fixed.

## Found by

The independent test of backup and restore.

## How it showed

One of five nodes had unread records, and `backup` exited with 1, also after that node was killed. After the leader was killed too, it printed "Wrote and
verified 1 records" and exited with 0. An erasure still had no counts, so the new leader knew of the unread records.

## Cause

[An earlier fix](backup-omits-unread-records.md) reads the health, and `_describe_kept_records` uses only the reports that this leader has received.
The committed findings of `UnreadDiskTracker` do not reach the health.

## Fix

The health also names each node with a committed finding, until its store shows otherwise, a restore reads the disk, or `remove-node` declares it destroyed.

## Cost

None. A disk that no store has reported on since a recovery does not fail a backup, because nothing shows that it holds unread records.

## Tests

- tests/cluster/test_backup_absent_unread_disk.py::test_backup_fails_while_a_disk_with_known_unread_records_is_absent
