# A failover or a rolling restart discards a wave's slow retrains, and the deadline empties the vote

Status: fixed.

## Found by

The independent, model-run test of slow models and deadlines.

## How it showed

A retrain took more than a third of the time until the deadline's fences, and a wave arrived as several lists.

- After a failover of 2 s, the jobs of the dropped shards started again from nothing.
- After a rolling restart, each returning slot started another shard from nothing.

No job ended before the deadline, so every prediction got `no_clean_model`. With a retrain of 400 s that lasts minutes.

## Cause

Only the open attempt said which erasures a job applies, and it ends with its leader or its trainer. Without it, the shard was fenced at its newest erasure, so the
offered job was refused. The next attempt took the ledger's head, which invalidated the checkpoints, and it queued behind shards that had not started.

## Fix

`ShardRecord.started_retrain` stores the erasure sequence, batch number and cutoff of a promoted retrain of over 5 s. It follows the rules of a running job: free and early
fences stay at its sequence, an erasure in the restart window discards it, and a deadline overrides it. The next attempt repeats its values, and is first in the queue.
That attempt also takes the slot of a retrain of at most 5 s, because a restarted trainer can poll before the old one's timeout, and a slot is reassigned during a backoff.

The record is discarded if the job ends without checkpoints, or fails for another cause than an unavailable store: a later erasure may remove the record on which it fails.

Rejected: applying no fence during the adoption period. It does not help after a lost trainer or a late offer, and would be a second mechanism.

## Cost

- The start of such a retrain writes its shard's record. The leader's CPU time for a wave of 2,048 shards stayed within 5% of 0.25 s.
- While an interrupted job waits for a slot, a later erasure of its shard waits as it would behind the running job, until its deadline at most. It used to be acknowledged at once.
- 0.8.0 ignores the field and does not write it, so a job that a leader of 0.8.0 has started is not protected.
- A rewrite job between the two attempts compacts the newer batches. If those change an early slice, the checkpoints after it are still lost.

## Tests

`tests/control/scheduling/test_slow_wave_faults.py`, `tests/system/test_resumed_retrain.py`, `tests/simulation/test_simulation.py::test_promises_hold_while_interrupted_retrains_resume`
