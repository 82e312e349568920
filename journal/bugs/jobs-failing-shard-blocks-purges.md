# A shard whose train jobs fail or hang blocks purges

Status: fixed.

## Found by

The independent, model-run tests of suspected bugs and of failing plug-ins.

## How it showed

- The promoted plug-in raised on one record. Other users of its shard stayed `acknowledged`, with their text on the disks.
- Every copy of an unpromoted ensemble's base was lost. No erasure was purged until the ensemble was deleted.
- An unpromoted plug-in hung on one record. Erasures of other shards were purged after 295 s and then 596 s, and one of that shard not within 1,001 s.

## Cause

Only an unpromoted shard was reset, and never after `UnavailableError`. After a hang, the reset or rewrite waited for the next train job, whose timeout doubles.

## Fix

- A promoted shard that is out of the vote is reset after 40 s of failures, or 300 s if no slot is suitable. An unavailable store never causes that.
- An unpromoted shard is reset after 40 s of `UnavailableError`. A failing promoted retrain, or such an error in the reset, shows an outage and restarts that period.
- An unpromoted train job that delays a purge has a timeout that never doubles: half of `deadline_seconds`, and at least 300 s or two retrains. After it, the shard counts as
  crashing, so resets go first. Its retry waits for one doubled timeout, an hour at most, so most purges do not wait at all.

A first version closed only the attempt that timed out. On real processes, its speculative attempts then kept the shard for a second timeout.

Rejected: cancelling the job for every purge after its first timeout of 300 s. A slice of 420 s is within A7, and would never finish under steady erasures.

## Cost

- The erasures that a promoted shard's reset applies are `retrained` although that shard has no model, and their counts are unknown. It then trains from nothing.
- A hang can still delay one purge in each retry by 450 s.
- An unpromoted slice that takes longer than that, and whose duration is not yet known, finishes only while no purge waits for it, or with a longer deadline.

## Tests

`tests/control/scheduling/test_stalled_erasures.py`
