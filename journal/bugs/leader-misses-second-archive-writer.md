# A running leader does not notice another writer in its archive

Status: open.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

Two quorums of one incarnation wrote one archive. Both were `healthy`, and each served the users whom the other had erased. [Both known ways to get there](second-cluster-runs-on-one-archive.md) are closed, but [a clone](clone-starts-beside-running-original.md) is a third.

## Cause

`ArchiveSession` compared the archive's position with its own only when it opened the archive. Later it listed only the claims.

## Partial fix

Every 10 s the leader reads the stored position. If that is forked, or above every command of its term, it confirms that it still leads, and repeats the start-up checks, which apply
the other writer's erasures. Without the confirmation, a deposed leader would take its successor for a second writer, and need the archive at its next election.

## What remains

A write does not check for another writer. Until its next check, each leader serves the other's erased users, and acknowledges erasures of its own.
It recovers by itself only if it has written no erasure since the other's first. Otherwise the archive is forked. In the independent, model-run test of the fixes to seats, claims and clones,
the original acknowledged 15 more erasures, then stopped with `archive_forked`, and answered every prediction with 503 until `restore --from-disks`, which lost nothing.

## Rejected options

A check in each write would delay every acknowledgment, and the other writer would still serve the user until it writes itself.

## Cost

About 30 more listings a minute, for which no acknowledgment waits. A clone that gets past [its own check](clone-starts-beside-running-original.md) now erases users in its original at once, and not at the original's next start.

## Tests

- `tests/system/test_clones.py::test_running_leader_applies_the_erasures_of_a_second_writer`
- `tests/identity/test_other_histories.py::test_leader_notices_another_writer`
- `tests/identity/test_undetected_histories.py::test_leader_stops_writing_an_archive_that_has_another_writer`, which is expected to fail
