# A second rehearsal at one path has the first one's erasures

A restore at the path or the addresses of a deleted rehearsal applies that rehearsal's trial erasures.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

A user who was erased only in the first rehearsal was missing from the second. At a new path, the user was there.

## Cause

The same command and the same files are also the recovery of a copy that has become production and lost its disks.

## Fix

The restore asks. If its location has an archive to which the backup does not lead, with erasures that it lacks, it refuses until
`--include-archive ID` or `--ignore-archive ID`. The latter also removes the location from that archive's owner record, so that the next start
does not find it. The archive stays, for the backups that name it.

## Cost

A replacement that loses its disks, and has only its original's backup, needs `--include-archive`.

## Tests

- `tests/system/test_unnamed_archives.py::test_restore_asks_about_a_replacement_and_an_earlier_rehearsal_but_not_a_fork`
- `tests/services/store/test_archive_of_copies.py::test_rehearsal_gets_no_erasure_of_an_earlier_one`
