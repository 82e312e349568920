# A frozen leader commits to a metadata store that was rolled back to its last commit

Status: fixed.

## Found by

[The simulation](../decisions/simulation.md#known-and-not-fixed), whose random rollbacks have left this case out since.

## How it showed

In the simulation only. A leader is frozen, its successor acknowledges an erasure, and the store returns to a snapshot of the frozen leader's last commit. That leader resumes, and commits, in 12 of 12 seeds.
With that check off, a random seed whose grantors had restarted too then granted leases below an acknowledged version (P2).

A2 excludes it, since it forbids a rollback while a node runs.

## Cause

A commit compares the leader's key and commit number, and the store again has both. Only a takeover compared the store with the ledger's watermark.

## Fix

`GuardedCommitter` reads the watermark before and after a commit, if the term is new, if the leader has been paused for over 3 s by either clock, or if the commit took that long. A watermark above the leader's last commit ends the term, and the next election reports the rollback.
A commit that was already on its way can land, but the leader does not act on it. The store then stays behind the watermark, since the successor has committed at least twice.

| Option | Why not |
|---|---|
| Read the watermark only before a commit | The leader can freeze after the read. |
| Read it after every commit | It needs no bound on time, but adds a round trip to every version and acknowledgment, and stops all commits in an outage of the ledger. |
| End the term after each pause | A single node, or a cluster that was paused as a whole, would reload its state for nothing. |

## What remains

The check assumes that a takeover, an acknowledgment and the restore of the store together take over 3 s, and that one of the leader's clocks shows the pause. A2 still forbids a rollback while a node runs.
No test does this with real processes. The random rollbacks still leave the case out, because their check rejects the commit that was on its way.

## Cost

One read of the ledger in each term and after each such pause. Otherwise four readings of the clocks for each commit.
A leader that cannot make that read ends its term, so after a pause within an outage of the ledger, none leads until the ledger returns.

## Tests

- `tests/simulation/test_frozen_leader.py`
- `tests/services/test_guarded_commits.py`
