# A second rehearsal at one path has the first one's erasures

A restore at the path or the addresses of a deleted rehearsal applies that rehearsal's trial erasures.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

A user who was erased only in the first rehearsal was missing from the second. At a new path, the user was there.

## Cause

The same command and the same files are also the recovery of a copy that has become production and lost its disks.

## Fix

None is possible from that evidence: ignoring the archive would bring back the users whom such a cluster has erased.

## Cost

The original and the backup are not affected. The manual says to give each rehearsal a new path.

## Tests

- `tests/services/store/test_archive_of_copies.py::test_rehearsal_gets_no_erasure_of_an_earlier_one`
