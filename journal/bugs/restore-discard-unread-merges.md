# `--discard-unread` merged the unread records that it should delete

`restore --from-disks --discard-unread` merged the unread records of the bucket and of each disk that answered, although the manual says that it deletes them.
If their ledger was lost, erased users returned.

Status: fixed.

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

With the flag, the listing of the restore omits each copy that the stores keep as unread, and the restore deletes those after its commit. They are then no evidence
of a lost ledger, so `--allow-lost-ledger` is not needed. The metadata says which they are. Without it, each store's `unread-data.json` decides for its own disk, and all
must agree about the bucket, because a store may have the file of another history. If the metadata is current, the catalogs of the disks and the bucket are ignored too.

## Cost

With the flag, the restore lists the objects twice. To merge unread records and delete only damaged ones, run the restore without the flag first.
The bucket keeps the catalogs of the discarded history, so a later restore can list its ensembles again. It fills them with the cluster's own records.

## Tests

- `tests/cluster/test_unread_record_consent.py::test_discard_unread_does_not_merge_the_unread_records`
- `tests/cluster/test_unread_record_consent.py::test_discard_unread_keeps_only_the_records_of_the_cluster`
