# A replacement that was renamed to the lost directory's path did not start after its next restore

After a restore into a new directory and a `mv` of that to the lost one's path, two archives named that path. The next restore there succeeded, and the cluster then refused to start.

Status: fixed.

## Found by

The independent test of the identity fixes. It is a regression of [the fix for moved directories](identity-moved-directory-or-layout.md), and is in no release.

## How it showed

The start gave `archive_unreadable`: "the archives [...] all name this cluster's location". With a backup of the lost directory, the restore
also omitted the erasures of the replacement. Release 0.3.0 applied them and started.

## Cause

A moved directory now keeps its archive, and records its new path there. Nothing dealt with the archive that already had this path. A
restored ledger names no archive, so the start searched by path, and found two.

## Fix

Under `up`, the leader writes a successor pointer into every other archive of its machine and path. It is the pointer that a change of
`ledger_archive` leaves, so no format changes. A search by path prefers the archive without one, and an old backup follows it. If a snapshot of
the superseded directory returns, its start reads both archives, and its leader reverses the pointer.

Rejected: reading all archives of a path as the cluster's own, because a cluster that moves to the path of a deleted rehearsal would apply
the trial erasures. Also rejected: choosing the highest version, since a rehearsal's is higher than its original's.

## Cost

One more listing of the owners in each term of `up`. A directory that runs at another's path counts as its replacement, so its erasures reach
that other directory if it returns. If the directory is lost between the writes of the owner and of the pointer, the start is still refused.

## Tests

- tests/services/store/test_archive_ownership.py::test_directory_that_is_renamed_to_a_lost_path_supersedes_its_archive
- tests/services/store/test_archive_ownership.py::test_cluster_that_moves_to_the_path_of_a_rehearsal_ignores_its_archive

The commit that caused this bug also deleted a test by overwriting its file. It is back, unchanged:
tests/system/test_cluster_identity.py::test_process_with_another_specification_model_version_or_key_cannot_call_the_leader

The finder's script passes on real processes with either backup. Its first run with the new backup failed on an overloaded machine: the
cluster had started without an archive problem, but had not settled within the script's 20 s.
