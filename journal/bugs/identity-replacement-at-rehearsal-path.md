# A restore misses the erasures of a replacement at the path of a rehearsal

A replacement is restored at the path of an earlier rehearsal, erases a user, and is lost. A restore of the same backup
at another path brings that user back without a question (P2).

Status: fixed.

## Found by

The independent test of the identity fixes, run by a model.

## How it showed

In two of two runs, the last restore succeeded and the record of the erased user could be exported. The version also
decreased. With the rehearsal at another path, the restore asked for `--include-archive`.

## Cause

`find_archive_by_location` gives the replacement the archive of the rehearsal, which the original has recorded as a
fork. `select_archives` ignores forks by their id alone.

## Fix

A fork's record holds the head of its chain, and the running original updates it. A restore ignores the entries through that head, and
asks about the later ones. That also covers a standby copy that takes over without a restore.

A new archive for each restore was rejected, because it misses that standby. So was a record of the fork's version: an archive that is
deleted and created again gets the same id and the same epoch, and only the digest differs.

## Cost

The leader makes six requests for each fork, and pauses 5 s for each. A restore asks about a trial erasure from the last such pause,
or from the original's downtime. The empty records of release 0.5.0 cover no entry until the original has run again.

## Tests

- `tests/system/test_copy_isolation.py::test_restore_keeps_erasures_of_a_replacement_at_the_path_of_a_rehearsal`
- `tests/services/store/test_archive_of_copies.py::test_fork_needs_a_decision_only_for_the_entries_after_its_record`
- `tests/services/store/test_archive_of_copies.py::test_fork_record_hides_no_entry_that_it_does_not_name`
