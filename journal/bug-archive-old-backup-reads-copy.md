# A backup from before the archive gets the erasures of a copied directory

If a directory from before the ledger archive is copied and started, its trial erasures also apply when a backup of that time
is restored onto empty disks.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

A user was erased only in an upgraded copy of a 0.1.0 directory. The restore of the 0.1.0 backup at the original path left out
that user's two records.

## Cause

Such a backup names no archive and no path. The restore therefore reads every archive of its key that starts in the backup's
epoch. It cannot tell a copy from an original that was moved and then upgraded.

## Fix

None was built. Reading only the archive at the restore's location would bring back the erased users of a moved original, which
is worse. A fix needs the operator to name the archive, in every restore of such a backup at another location.

## Cost

The backup keeps the records. Delete a copy's archive with the copy, and take a new backup after the upgrade.

## Tests

- `tests/services/store/test_archive_of_copies.py::test_backup_from_before_the_archive_gets_no_erasure_of_a_copied_directory`
