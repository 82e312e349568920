# After a start on empty disks, a receipt omitted the records on an absent disk

After a start on empty or unmounted disks, a receipt could say "No records matched" while an absent disk held the user's records, also
after a restore that could not read that disk. The user stayed erased, and the purge waited for the disk.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

Three members started on empty disks, and a fourth node reported `unread_data`. It was off during `restore --from-disks`. An erasure of ten
earlier users then had `matched_records` 0. Without the restore, it had no counts. One start of `up` without its disk gave 0 too.

## Cause

`recovery/commit.py` discarded the findings of `UnreadDiskTracker` in a restore. The tracker presumed unread records only if
`UnreadData.epoch_start` was set, as in [an earlier fix](receipts-absent-disks.md), and an automatic recovery sets only `skipped`.

## Fix

After an automatic recovery, each disk is presumed to hold unread records until its store shows otherwise, a restore reads it, or the operator
declares it destroyed. The recovery clears the disks that have answered it without a later object. Otherwise an erasure that arrived before
the first sweep would lose its counts. A restore keeps the findings of the disks that it has not read.

## Cost

One more field in a store's answer to a recovery. After an automatic recovery, erasures have null counts until every absent or emptied disk has
returned or was removed. If that recovery ran under release 0.5.0, so do those that precede each store's first sweep after the upgrade.
Without a ledger archive, a cluster on empty disks has no evidence of an absent disk, and counts only its own records.

## Tests

- `tests/control/test_unread_counts.py::test_restore_keeps_the_finding_of_an_absent_disk_with_unread_records`
- `tests/control/test_unread_counts.py::test_erasure_has_no_count_while_a_disk_that_a_recovery_did_not_inspect_is_absent`
- `tests/control/test_unread_counts.py::test_second_recovery_discards_the_finding_of_an_absent_disk`
- `tests/cluster/test_unmounted_disks.py::test_erasure_has_no_count_after_a_start_without_the_disk_until_that_is_declared_destroyed`
