# An original's backup missed the erasures of its replacement

After a lost cluster was restored at another location, a further restore of the same backup brought back the users whom the replacement had erased.

Status: fixed.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

The second restore exited with 0, and gave no warning.

## Cause

A replacement writes its own archive, like a rehearsal, and the backup names only the original's.

## Fix

The leader records every other archive of its location as a fork (`storage/archive_forks.py`): a cluster that runs has not been replaced. A restore
whose nodes lack the backup's ledger refuses if an unrecorded archive there has erasures that it lacks, until `--include-archive ID` or `--ignore-archive ID`.

Asking about every other archive was rejected, because each rehearsal would then stop all later ones.

## Cost

The leader makes two listings every 5 s, and [reads each fork](identity-replacement-at-rehearsal-path.md). A rehearsal with trial erasures while the original is
stopped makes such a restore ask, until the original has run again. [Some replacements are not noticed](archive-snapshot-misses-replacement.md).

## Tests

- `tests/system/test_unnamed_archives.py::test_restore_asks_about_a_replacement_and_an_earlier_rehearsal_but_not_a_fork`
- `tests/services/store/test_archive_of_copies.py::test_replacement_at_the_path_of_a_deleted_fork_is_no_fork`
