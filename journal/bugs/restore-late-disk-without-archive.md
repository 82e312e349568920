# Without an archive, the merge of a late disk promotes a deleted ensemble

With `ledger_archive = "none"`, a restore that merges a disk of a history that a rollback lost could undo the promotions and deletions of ensembles since that
rollback (BK6).

Status: fixed.

## Found by

The independent test of the storage fixes.

## How it showed

After a rollback, the cluster promoted `second` and deleted `default`. `restore --from-disks` promoted `default`, and reported that. No record was lost.

## Cause

A rollback that no archive reveals starts no new epoch, so the catalog of the lost history can have the higher revision.

## Fix

A catalog has `changed_at`, the time of its last creation, promotion or deletion, which never decreases within a history. One on a disk with
an earlier time than the metadata's cannot descend from it, and is not chosen. Its ensembles still supply their records.

Raising `last_id` at each change would need no new field, but the ensembles of the lost history would then count as deleted.

## Cost

One more field in the catalog, which is 0 in those of earlier releases. The revision still decides if the
metadata is lost too, or if the clock was set back with the disks.

## Tests

- tests/cluster/test_restore_late_disk_without_archive.py::test_merge_of_a_late_disk_keeps_the_promotion_without_an_archive
- tests/recovery/test_shards.py::test_catalog_with_a_higher_revision_only_supplies_records_if_it_changed_earlier
