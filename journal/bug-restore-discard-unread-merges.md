# `--discard-unread` merges the unread records that it should delete

`restore --from-disks --discard-unread` merges the unread records of the bucket and of each disk that answers, although the manual says that it deletes them.
If their ledger is lost, erased users return. Take a backup, and restore it with `--discard-newer-records` instead.

Status: open.

## Found by

The independent test of backup and restore.

## How it showed

The disks and the archive were lost after an acknowledged erasure, and the bucket kept 211 records. After a start, the health had `unread_data`, and
advised "Merge them with `expunge restore --from-disks`, or add --discard-unread". With that flag the restore asked for `--allow-lost-ledger`. With
both it restored all 211 records, and the erased user was exported.

## Cause

`RecordMerge` omits the records of the disks only for `--discard-newer-records`. `--discard-unread` merely makes `_select_unread_data` return None, so
the stores sweep what the restore could not read. The help of the flag says so, but `docs/backup.md`, the health problem and the error of `backup` do not.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_unread_record_consent.py::test_discard_unread_does_not_merge_the_unread_records
