# Predictions stop if grantors restart while no leader can commit

A restarted grantor counted only after a leader had committed. So predictions stopped if two of three restarted while etcd was
frozen, or if one node restarted while another was down.

Status: open for a node that crashes or stays away for over 2 minutes, and for nodes that restart while no leader can commit. The restart of a process and the clean restart of a node are fixed.

## Found by

The independent test of suspected bugs.

## How it showed

With etcd frozen and two grantors restarted, 0 of 195 predictions succeeded, although all three ran. With one node down
and another restarted, 0 of 196 did.

## Cause

A grantor keeps `min_version` only in memory, so that a stalled disk stops no prediction. After a restart, only a leader
that has just committed knows an upper bound of what it has lost. In the second case there is no leader, because a
member that has just started must reach both peers, or get `quorum resume`, before its disk is trusted.

## Designs that fail

A model checker of the lease rules gave this counterexample for a grantor that starts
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

## Fix for the restart of a process

The supervisor keeps a memory file open for its grantor, which writes both versions, the countdown and the leader's last update there before each reply that depends on them. That needs no `fsync`,
and ends with the supervisor, so no rollback reaches it. The successor is then like a grantor that was paused. The file also has the state of the clock and of the pause detector, so a pause of the machine between
the two processes still shortens the countdown. The grants are not saved, because each round changes them; the successor waits one lease before it reports, as before.

Two simpler ways were rejected. A line to the supervisor's socket would block the grantor behind a frozen supervisor. A file in `/dev/shm` would also outlast the supervisor, but it is stale once the node has run on another machine.

## Fix for the clean restart of a node

What is missing there is a leader, so the fix is in the start rule, and erasures resume too. With A down, B leaves a digest of its ledger and etcd files with C when it stops. C confirms that digest once, and B then counts as current.
The digest shows that the disk is that of the stop. It must also be true that B has not run since. Each condition closes one history in which B runs, confirms a write with A alone, and is rolled back to its snapshot of the stop:

| Without | That run of B |
|---|---|
| One witness only | Is trusted by A, and the next one by C. |
| A single use | Is trusted by C, as the next one is. |
| C's count of its peers' calls | Starts from another disk under the ordinary rule. The ledger catches up without any supervisor, so its calls count too. |
| The expiry after 120 s, and the same wait before `quorum resume` or `--trust-disk` takes effect | Is declared current while C is cut off. |
| Exactly three members | Hears from three of four peers, without the witness. |
| Cluster version 2 | Is of 0.8.0, which does not wait. |

The digest covers the files' change times, so an old copy of one directory shows too. B leaves none unless its ledger and etcd member had caught up, or a start and a stop would make an old disk current.
These conditions were argued, and all but the member count have a test. The simulation has no supervisors, and does not cover them.

## What stays open

After a crash, B has left nothing. C cannot tell "A was down all the while" from "A and B acknowledged an erasure in the last moment, and B's disk is old", so B must have bound itself to C beforehand.
The independent test of availability proposed that: once A is silent, B and C exclude it from every majority until both readmit it. But C alone is then indispensable. If A was only cut off, and C dies as A returns, two
healthy members stop until `quorum resume`, where today they serve. That trades one outage after two faults for another, and was not built. Five members have neither.

No longer expiry is free: for any time in which C accepts a digest, a declaration must wait as long, since C and the restarted B see the same in both histories.

## Cost

A grantor writes its state at each update, at each new version and four times a second; each write takes 4 µs, against 7 µs for a renewal, which writes nothing. A member's stop makes one call to each peer, which takes 1 s if one is frozen.
`quorum resume` can take effect up to 126 s after a member's start, if that member stopped cleanly beside only the one that is now absent.

## Tests

- `tests/services/test_grantor.py`, and `tests/system/test_uninterrupted_predictions.py::test_predictions_return_after_every_grantor_was_killed_without_a_leader`
- `tests/simulation/test_simulation.py::test_promises_hold_while_grantors_resume_from_their_supervisors_memory`, with four planted bugs. 800 such seeds ran once.
- `tests/cluster/test_clean_stops.py` and `tests/system/test_restart_beside_down_member.py`

Expected to fail:

- `tests/services/test_predictor_isolation.py::test_predictions_continue_if_the_nodes_of_two_grantors_restart_without_a_leader`
