# Predictions stop if grantors restart while no leader can commit

A restarted grantor counts only after a leader has committed. So predictions stop if two of three restart while etcd is
frozen, or if one node restarts while another is down.

Status: open.

## Found by

The independent test of suspected bugs.

## How it showed

With etcd frozen and two grantors restarted, 0 of 195 predictions succeeded, although all three ran. With one node down
and another restarted, 0 of 196 did.

## Cause

A grantor keeps `min_version` only in memory, so that a stalled disk stops no prediction. After a restart, only a leader
that has just committed knows an upper bound of what it has lost. In the second case there is no leader, because a
member that has just started must reach both peers, or get `quorum resume`, before its disk is trusted.

## Fix

None. The stop is needed for P2. A model checker of the lease rules gave this counterexample for a grantor that starts
after waiting for one lease:

1. An erasure is enforced by version 1. Grantors A and B require it, and C has not heard of it.
2. A and B are a majority, so the erasure is acknowledged.
3. B restarts, waits for one lease, and starts with `min_version` 0.
4. B and C grant a lease to a predictor at version 0, which serves the erased user.

With A down or restarted too, B and C cannot distinguish this history from one without an erasure, in which they should
grant. Recovering from both peers fails too: B reports version 1, restarts, and copies version 0 from A and C. A then
reports version 1, the leader counts both reports, and B and C grant version 0.

Restarting from the grantor's disk was tried in the same model checker, with each write durable before the next message:

| On disk | Result |
|---|---|
| `min_version` | Breaks P3. A predictor proposes version 1 to A and B, and serves it. B restarts without its `max_version`. B and C then admit another predictor's request at version 0. |
| `min_version` | Breaks P6. A and B have the countdown of a queued erasure. B restarts without it, and B and C grant past the deadline. |
| Both versions and the countdown | No violation with current disks. But every proposal would wait for an `fsync`, so a stalled disk could stop predictions. |
| The same, and one disk is rolled back | Breaks P2, as in steps 1 to 4. A2 allows that rollback. |
| The same, and it also copies from both peers | Breaks P2, as recovering from both peers does. |

So none was built. A grantor could trust its disk only if its supervisor has run since the write, which excludes the restart of a node.

## Cost

Predictions return once a leader commits.

## Tests

- `tests/services/test_predictor_isolation.py::test_predictions_continue_if_two_grantors_restart_without_a_leader`
