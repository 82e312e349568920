# Without an archive, the merge of a late disk promotes a deleted ensemble

With `ledger_archive = "none"`, a restore that merges a disk of a history that a rollback lost can undo the promotions and deletions of ensembles since that
rollback (BK6). Repeat them after the restore.

Status: open.

## Found by

The independent test of the storage fixes.

## How it showed

After a rollback, the cluster promoted `second` and deleted `default`. `restore --from-disks` promoted `default`, and reported that. No record was lost.

## Cause

A rollback that no archive reveals starts no new epoch, so the catalog of the lost history can have the higher revision.

## Fix

None was built.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_restore_late_disk_without_archive.py::test_merge_of_a_late_disk_keeps_the_promotion_without_an_archive
