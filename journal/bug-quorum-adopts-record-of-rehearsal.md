# A restarted member adopts the quorum of a rehearsal

If a rehearsal runs at an address that the original's `nodes` still lists, one restart of a member makes the whole original adopt the rehearsal's
quorum. It then serves the rehearsal's data, with users that it had erased (P2), and stops with it. Remove the address from `nodes` first.

Status: open.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

Node d had left the cluster of a, b and c with `remove-node`, and was still in their `nodes`. A backup was restored on d, e and f. The original then
acknowledged an erasure, and a was restarted. Within 3 s of its start, a, b and c had stored d, e and f as their quorum. They served the rehearsal's versions, and their
gateways exported the erased user's record and accepted a new one. After the rehearsal was stopped, the original did not start again.

It needs no rehearsal. With `quorum_size = 3`, three new machines that were first in `nodes` started while the cluster was stopped, and founded a quorum.
The old members adopted it at their start, so all their records were unread, and predictions failed. With 0.5.0, the old members keep their quorum in both cases.

## Cause

A starting etcd member asks every configured node for its record. `QuorumKeeper.exchange_quorum` adopts the highest rank without comparing the members,
and the rehearsal's later start has given it the higher `history_number`. The other members then adopt the record from a.
The check in `receive_quorum` covers only calls that a node receives, and accepts any record that has a configured node.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_quorum_of_another_cluster.py::test_restarted_member_keeps_its_quorum_if_a_copy_runs_at_a_listed_address
