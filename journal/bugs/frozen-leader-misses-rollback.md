# A frozen leader commits to a metadata store that was rolled back to its last commit

Status: open.

## Found by

[The simulation](../decisions/simulation.md#known-and-not-fixed), whose random rollbacks have left this case out since.

## How it showed

In the simulation only. A leader is frozen, its successor acknowledges an erasure, and the store returns to a snapshot of the frozen leader's last commit. That leader resumes, and commits, in 12 of 12 seeds.
With that check off, a random seed whose grantors had restarted too then granted leases below an acknowledged version (P2).

A2 excludes it, since it forbids a rollback while a node runs.

## Cause

A commit compares the leader's key and commit number, and the store again has both. Only a takeover compares the store with the ledger's watermark.

## Why it remains

No check before a commit is enough, because the leader can freeze after it. Reading the watermark between each commit and its effects would be, and adds a round trip to every version and acknowledgment.
Ending the term after a pause of the leader would leave only that race. Neither was built.

## Tests

`tests/simulation/test_frozen_leader.py`, which is expected to fail
