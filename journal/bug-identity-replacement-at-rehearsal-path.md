# A restore misses the erasures of a replacement at the path of a rehearsal

A replacement is restored at the path of an earlier rehearsal, erases a user, and is lost. A restore of the same backup
at another path brings that user back without a question (P2). Give each rehearsal a path that no replacement uses.

Status: open.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

In two of two runs, the last restore succeeded and the record of the erased user could be exported. The version also
decreased. With the rehearsal at another path, the restore asked for `--include-archive`.

## Cause

`find_archive_by_location` gives the replacement the archive of the rehearsal, which the original has recorded as a
fork. `select_archives` ignores forks by their id alone.

## Fix

None has been tried. The fork index could store the version of each fork, or a restore could create a new archive.

## Cost

None.

## Tests

`tests/system/test_copy_isolation.py` has the expected failure.
