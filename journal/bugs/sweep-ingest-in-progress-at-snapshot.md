# An automatic recovery deleted the batch of an ingest that was in progress at the snapshot

If all nodes but one were rolled back to a snapshot that was taken during an ingest, and that node had nothing later than this ingest, the cluster recovered by itself and deleted the batch.

Status: fixed.

## Found by

Reading, during [the fix for later records](sweep-later-records-of-one-node.md). It was first shown on the recovery's plan.

## How it showed

The state of the snapshot has issued the ingest's attempt id, so its batch does not count as later. Any object of a later job or ingest on that
node makes the start refuse, and such a job normally follows within seconds. The cluster must therefore have stopped just after the snapshot.

## Cause

A consistent snapshot of every disk holds the same evidence: an unreferenced batch of an issued attempt, and an archive that knows later ingests.

## Fix

Each commit lists the open ingests. An automatic recovery asks every store for their batches, and commits each one that matches its own
digests (`services/store/batch_recovery.py`). A store with only a partial copy first writes its records as a new batch. A disk that the
recovery has not asked keeps such files as unread data.

Rejected: a refusal, or keeping every such batch as unread data. Either would apply to most snapshots of a busy cluster, which is promised to
recover and purge by itself.

This needs a recovery, so an archive that is ahead of the snapshot. Without an archive, or if the cluster stopped before the archive had
the ingest (normally 0.25 s), a start with a rolled-back majority looks like one after a crash, and deletes the batch. So does one from a
snapshot of an earlier release, which lists no ingests.

## Cost

The control state's header has a new last field, and the stores answer a new call. After a consistent rollback, an ingest that was in progress
may be stored. If a node outside the members' `nodes` has a copy of such a batch and the recovery has not committed it, purges wait for
`restore --from-disks`.

## Tests

- `tests/system/test_partial_rollbacks.py::test_recovery_commits_the_batch_of_an_ingest_that_was_open_at_the_snapshot`
- `tests/control/test_skipped_attempts.py::test_start_does_not_sweep_the_batch_of_an_ingest_that_ended_after_the_snapshot`
- `tests/services/store/test_batch_recovery.py::test_records_of_a_partial_copy_become_a_batch_for_every_ensemble`
