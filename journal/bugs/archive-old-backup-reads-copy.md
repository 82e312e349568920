# A backup from before the archive gets the erasures of a copied directory

If a directory from before the ledger archive is copied and started, its trial erasures also apply when a backup of that time
is restored onto empty disks.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

A user was erased only in an upgraded copy of a 0.1.0 directory. The restore of the 0.1.0 backup at the original path left out
that user's two records.

## Cause

Such a backup names no archive and no path. The restore therefore reads every archive of its key that starts in the backup's
epoch. It cannot tell a copy from an original that was moved and then upgraded.

## Fix

A restore applies no erasure from an archive that neither its sources nor its location identify. It refuses, lists such archives with their
owners, and takes the decision as `--include-archive ID` or `--ignore-archive ID` (`cluster/backup/archive_selection.py`).

Reading only the archive at the restore's location was rejected: it would bring back the erased users of a moved original.

## Cost

The restore of such a backup at another location than its original's needs a flag, if the original has erased anyone since.

## Tests

- `tests/services/store/test_archive_of_copies.py::test_backup_from_before_the_archive_gets_no_erasure_of_a_copied_directory`
- `tests/services/store/test_archive_of_copies.py::test_fork_record_of_a_cluster_that_was_founded_for_a_restore_hides_no_original`
