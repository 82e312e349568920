# An automatic recovery deletes the batch of an ingest that was in progress at the snapshot

If all nodes but one are rolled back to a snapshot that was taken during an ingest, and that node has nothing later than this ingest, the cluster recovers by itself and deletes the batch. The recovery's report says that ingests since the snapshot are lost.

Status: open.

## Found by

Reading, during [the fix for later records](bug-sweep-later-records-of-one-node.md). It was shown on the recovery's plan, not on real processes.

## How it showed

The state of the snapshot has issued the ingest's attempt id, so its batch does not count as later. Any object of a later job or ingest on that
node makes the start refuse, and such a job normally follows within seconds. The cluster must therefore have stopped just after the snapshot.

## Cause

A consistent snapshot of every disk holds the same evidence: an unreferenced batch of an issued attempt, and an archive that knows later ingests.

## Fix

None was built. A refusal, or keeping the batch as unread data, would apply to most snapshots of a busy cluster, which is promised to recover and
purge by itself. An automatic recovery would have to verify such batches and commit them, and it reads no objects today. Running
`restore --from-disks` before the first start merges every batch.

## Cost

None.

## Tests

- `tests/control/test_skipped_attempts.py::test_start_does_not_sweep_the_batch_of_an_ingest_that_ended_after_the_snapshot`
