# A running leader does not notice another writer in its archive

Status: fixed, up to a stated limit.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

Two quorums of one incarnation wrote one archive. Both were `healthy`, and each served the users whom the other had erased. [Both known ways to get there](second-cluster-runs-on-one-archive.md) are closed, but [a clone](clone-starts-beside-running-original.md) is a third.

## Cause

`ArchiveSession` compared the archive's position with its own only when it opened the archive. Later it listed only the claims.

## Fix

Each start from rest skips many versions, and writes its committed one to `starts/` before its first entry. After each write, beside its listing of the claims, the leader lists that directory. If a version is above every command
of its term, it acknowledges nothing, confirms that it still leads, and repeats the start-up checks, which apply the other writer's erasures. Without the confirmation, a deposed leader would take
its successor for a second writer, and need the archive at its next election. An idle leader writes every 5 s.

Every 10 s the leader also reads the whole position, which shows a writer that has made no start: a clone of a running machine's memory. At first that was the only check,
and an original acknowledged 15 erasures beside its clone.

## The limit

Until its next write, each leader serves the other's erased users. If each has committed an erasure that the other lacks, one or both stop with `archive_forked` until `restore --from-disks`, which loses nothing.

No protocol removes this. A second writer starts only if it has the first one's memory, or if the first gave no answer to [its challenge](clone-starts-beside-running-original.md).
A cluster that is cut off from the archive keeps predicting, so nothing that the second writes can stop it. And both have the same identity, so nothing shows which one should stop.

## Rejected options

A leader that finds another writer could send a challenge itself. The original is the first to notice, so it would be refused as the clone.
A first version listed the watermarks. A versioned bucket keeps a delete marker for each, and one without deletions the file itself, so acknowledgments would slow down with the cluster's age.
The reservations are not committed, and a candidate that loses the election can write a higher one than the winner.
A check before each append adds a round trip to every acknowledgment, and avoids no fork, because the ledger has the entry by then.

## Cost

One more listing for each write, in parallel with that of the claims, and about 30 a minute for the position. With a twin that was forced past its challenge, the original reached epoch 14 in 70 s,
against 10 with the periodic check alone, in one run each. No prediction failed in either.

## Tests

- `tests/system/test_clones.py::test_running_leader_applies_the_erasures_of_a_second_writer`
- `tests/identity/test_other_histories.py::test_leader_notices_another_writer`
- `tests/identity/test_undetected_histories.py::test_leader_stops_writing_an_archive_that_has_another_writer`
- `tests/identity/test_other_histories.py::test_periodic_check_ends_the_term_beside_a_writer_that_has_made_no_start`
- `tests/identity/test_other_histories.py::test_deposed_leader_does_not_take_its_successor_for_a_second_writer`
