# A stall of the leader refuses a quorum change

If the leader's process stalled for 2 s while it handled `quorum add` or `quorum remove`, the command failed with status 400 and told the
operator to start services that were running.

Status: fixed.

## Found by

A full test run on an overloaded machine.

## How it showed

`test_changes_continue_after_every_machine_is_killed_in_each_stage` got 400 for `DELETE /v1/quorum/a`: no controller answered on b, c or d.
The leader was b. In those seconds, the logs of a, c and d each report that b's controller, and no other, did not answer for 2 s.

## Cause

The leader probes the supervisors and the members' services once, with a timeout of 2 s. After a stall, its timers expire before it has
finished the handshakes or read the replies, so every peer appears to be down, including the leader itself.

## Fix

`QuorumDriver._probe_nodes` measures how long the event loop was blocked during the probes. If that is at least half of the timeout and a
probe has failed, it raises `UnavailableError` and decides nothing. The gateway repeats such a call, as it does for any unavailable leader.

Rejected: counting the leader's own controller as reachable. The same stall fails the probes of the ledger, the grantors and the supervisors.

## Cost

A leader that keeps stalling while a node is down answers 503 after 10 s.

## Tests

- tests/services/test_quorum_driver.py::test_timeouts_during_a_stall_of_the_leader_do_not_refuse_a_removal
