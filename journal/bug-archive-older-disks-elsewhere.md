# Disks from before the archive miss later erasures at another location

A snapshot from before the cluster had a ledger archive, started at another path or other addresses, holds the users who were
erased since.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

The erased user was in the export of the old disks. At the original path, the same disks applied the erasure.

## Cause

The ledger on those disks names no archive, so a start looks only for one that was written at its own location.

## Fix

None was built. A start could read every archive of the key, as the restore of an old backup does. But these disks look like an
original at its first start with an archive, which would then apply [a copy's trial erasures](bug-archive-old-backup-reads-copy.md),
and those cannot be undone. A refusal would be sound, but needs a new way for the operator to say whose archive it is.

## Cost

Start such disks at their original location, or send the later erasures again. Take new snapshots after adding an archive.

## Tests

- `tests/services/store/test_archive_of_copies.py::test_disks_from_before_the_archive_get_its_erasures_or_are_refused`
