# A receipt omitted the records on disks that had been absent since a restore

If a restore lacked every node of a shard and those nodes were still off, a receipt for one of its users said "No records matched".

Status: fixed.

## Found by

A reading of the code, during the fix for [unread records](receipts-unread-records.md).

## How it showed

Only in a test of the state machine, which gives such an erasure final counts.

## Cause

The leader learns of unread records from the reports of stores, and an absent store sends none.

## Fix

After a restore that leaves records unread, each disk that it has not read is presumed to hold some (`control/unread_disks.py`). That ends when its
store completes a sweep without any, or when the operator declares it destroyed. The leader commits what each store has shown, so a change of
leader neither discards counts nor forgets a store that has reported unread data.

[A later fix](receipts-absent-disks-after-empty-start.md) covers a start on empty disks.

## Cost

New keys in the control state. After such a restore, erasures have null counts until every absent or lost disk has returned or was removed.

## Tests

- `tests/control/test_unread_counts.py::test_erasure_has_no_count_while_a_disk_that_the_restore_did_not_read_is_absent`
- `tests/control/test_unread_counts.py::test_new_leader_knows_of_unread_records_before_their_store_reports`
