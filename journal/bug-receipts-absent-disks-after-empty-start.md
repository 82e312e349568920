# After a start on empty disks, a receipt omits the records on an absent disk

After a start on empty or unmounted disks, a receipt can say "No records matched" while an absent disk holds the user's records, also
after a restore that could not read that disk. The user stays erased, and the purge waits for the disk.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

Three members started on empty disks, and a fourth node reported `unread_data`. It was off during `restore --from-disks`. An erasure of ten
earlier users then had `matched_records` 0. Without the restore, it had no counts. One start of `up` without its disk gave 0 too.

## Cause

`recovery/commit.py` discards the findings of `UnreadDiskTracker` in a restore. The tracker presumes unread records only if
`UnreadData.epoch_start` is set, and an automatic recovery sets only `skipped`.

## Fix

None yet. [An earlier fix](bug-receipts-absent-disks.md) covers a restore that sets `epoch_start`.

## Cost

None.

## Tests

- `tests/control/test_unread_counts.py::test_restore_keeps_the_finding_of_an_absent_disk_with_unread_records`
