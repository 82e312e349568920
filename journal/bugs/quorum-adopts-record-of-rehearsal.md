# A restarted member adopts the quorum of a rehearsal

If a rehearsal ran at an address that the original's `nodes` still listed, one restart of a member made the whole original adopt the rehearsal's
quorum. It then served the rehearsal's data, with users that it had erased (P2), and stopped with it.

Status: fixed.

## Found by

The independent test of quorum records after rollbacks and restores.

## How it showed

Node d had left the cluster of a, b and c with `remove-node`, and was still in their `nodes`. A backup was restored on d, e and f. The original then
acknowledged an erasure, and a was restarted. Within 3 s of its start, a, b and c had stored d, e and f as their quorum. They served the rehearsal's versions, and their
gateways exported the erased user's record and accepted a new one. After the rehearsal was stopped, the original did not start again.

It needs no rehearsal. With `quorum_size = 3`, three new machines that were first in `nodes` started while the cluster was stopped, and founded a quorum.
The old members adopted it at their start, so all their records were unread, and predictions failed. With 0.5.0, the old members keep their quorum in both cases.

## Cause

A starting etcd member asked every configured node for its record. `QuorumKeeper.exchange_quorum` adopted the highest rank without comparing the members,
and the rehearsal's later start had given it the higher `history_number`. The other members then adopted the record from a.
The check in `receive_quorum` covered only calls that a node received, and accepted any record that had a configured node.

## Fix

`select_newest_quorum` compares history numbers only between records that share a node. Any other record also needs a higher generation, as it did before
there were history numbers. Supervisors, `restore` and `quorum resume` all use it. The query of a starting member ignores such records altogether.

Ignoring them everywhere was rejected, because a node that was down while every member was replaced must still find the new members.

## Cost

After a rollback to snapshots that share no member with the abandoned quorum, the later members must be emptied: they look like an original beside its rehearsal.
A node that reaches none of its members still adopted the record of a listed copy with a higher generation, until [a later fix](quorum-adopts-changed-rehearsal.md).

## Tests

- tests/cluster/test_quorum_keeper.py
- tests/system/test_quorum_of_another_cluster.py::test_restarted_member_keeps_its_quorum_if_a_copy_runs_at_a_listed_address
