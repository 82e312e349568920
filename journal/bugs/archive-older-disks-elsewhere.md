# Disks from before the archive miss later erasures at another location

A snapshot from before the cluster had a ledger archive, started at another path or other addresses, holds the users who were
erased since.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

The erased user was in the export of the old disks. At the original path, the same disks applied the erasure.

## Cause

The ledger on those disks names no archive, so a start looks only for one that was written at its own location.

## Fix

Disks that name no archive, and find none at their location, look at the other archives of their key. If one starts in their epoch or soon
after, and has entries that they lack, the cluster serves nothing. The error names the archive and both ways out: `restore --from-disks
--include-archive ID` for a snapshot, and `--skip-archive-check` for an original whose copy wrote that archive.

Applying such an archive without asking was rejected, since a copy's trial erasures cannot be undone. The first start after a restore skips the
check, because the restore has made it. The first attempt misjudged the version of that start, and refused a second rehearsal.

## Cost

An original whose copied directory got an archive and trial erasures before it needs `--skip-archive-check` once. Disks that are still at the
first version after a restore are not checked.

## Tests

- `tests/system/test_unnamed_archives.py::test_older_disks_at_another_path_serve_nothing_until_they_have_the_later_erasures`
- `tests/services/store/test_archive_of_copies.py::test_disks_from_before_the_archive_get_its_erasures_or_are_refused`
