# Long leases for remote workers

## The problem

A region that was cut off stopped answering after 5 s, although the promise for an erasure is 15 minutes. `lease_seconds` is the same for all predictors, and raising it delays every
acknowledgment after any predictor's crash.

## The choice

| Option | Verdict |
|---|---|
| A worker names any length, and the leader commits it | The grantors would need a protocol for lengths that come and go, and a worker's token could delay every acknowledgment |
| **One length in the cluster's configuration, which a worker asks for** | A grantor already has its longest lease committed before it grants, waits for it after a restart, and holds a change of the quorum for it. Only that number changes |

The price is that restarted grantors wait even if no worker has ever asked. Recording the first request would avoid that, but needs a commit in the path of a grant.

Three things did not follow by themselves:

- **A replacement waits for the lease in the archive's claim,** which the leader writes from its own configuration. In a rolling restart, two grantors have the new setting before the leader. So a grantor gives no more than the leader
  announces, and the leader announces it only after its first write to the archive. The claim's length never falls.
- **The leader requires a version, loaded or not, one lease before a deadline.** With the long lease that would be ten minutes early. It uses the short one; a long lease shrinks with the countdown instead.
- A predictor renews a long lease as often as a short one, so that nearly all of it is left when the link fails.

**A recovery broke P2, which I had taken for a matter of the manual.** A rollback restores the configuration too, so the cluster came back with neither the setting nor the committed length, and acknowledged an erasure while
a cut-off worker still answered. An independent test with real processes showed it; the simulation's rollbacks keep the configuration. A recovery now makes the archive's claim the length of every grantor's last lease. The same
closes the gap for a `lease_seconds` that was raised after a snapshot.

## The simulation

A new range of seeds gives one predictor a lease of 4 s with a deadline of 10 s, and lets a restarted grantor lose the setting. Of the first 100 seeds, one reported P6: an erasure had waited 6.9 s
for its admission, against a margin of 2.5 s, and a long lease from before it then ran past its deadline. That is A8's stated case, "one lease after it was queued", for which the checker allowed only the
short lease. It now allows the long one, in these seeds alone. So A8 matters more with a long lease: a shorter lease leaves more room for a late admission.

800 seeds then passed. A planted bug, in which a restarted grantor waits for the short lease only, is detected.

`tests/system/test_long_lease.py` freezes a real cluster. The worker with the long lease and the SDK keep answering, the other worker stops, and the next acknowledgment waits. No real distant link was used.
