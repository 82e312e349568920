# A receipt omits the records on disks that have been absent since a restore

If a restore lacked every node of a shard and those nodes are still off, a receipt for one of its users says "No records matched". The merge of those disks corrects it.

Status: open.

## Found by

A reading of the code, during the fix for [unread records](bug-receipts-unread-records.md).

## How it showed

Only in a test of the state machine, which gives such an erasure final counts.

## Cause

The leader learns of unread records from the reports of stores, and an absent store sends none.

## Fix

None was tried. The restore's marker outlives the unread data, so treating every store without a report as a holder could discard counts after later changes of leader.
The leader would need a durable record of the disks that have reported no unread data.

## Cost

None so far.

## Tests

- `tests/control/test_unread_counts.py::test_erasure_has_no_count_while_a_disk_that_the_restore_did_not_read_is_absent`
