# Quorums of five, and members that change

## Problem

The controllers, the ledger and etcd ran on the first three nodes, for ever. A starting member must hear from both peers to
rule out an old disk ([why](managed-etcd-rejoin.md)), so 15 of 16 machines served nothing after a power loss if the sixteenth
was one of those three. A member could not move to another host either.

## Who knows the members

These options were reasoned about, not built.

| Option | Verdict |
|---|---|
| The configuration file, with a rolling restart | Two majorities exist while the files differ, and with one of three lost, no survivor can restart. |
| etcd's member list | It does not exist with SQLite or an existing etcd, and it cannot be read before a majority runs. |
| The leader's state, sent in its replies | A process needs the members to find the leader, and a restore replaces that state. |
| **A numbered record: ordered by the metadata store, kept on every disk, exchanged by supervisors** | Chosen. It is there before anything starts, and it outlives a lost metadata store. |

A node with an empty disk cannot tell a new cluster of five from an old one of three. Its own guess has generation 0, with which
neither etcd nor the ledger starts. Any peer's record overrules it, and it becomes generation 1 once all its members propose it.

## One member at a time

The ledger has no log in which to order a change. It needs no joint consensus either: when sets differ by one member, their
majorities intersect. Two consecutive changes lose that property, so a change completes only after an old majority refuses
earlier generations and a new majority has merged it.

The prepared stage exists for old disks too. Without it, four members could grow to five, a write could reach only a, b and
the new e, and an emptied a could catch up from c and d, which have heard of neither. So both majorities learn of a change
before it takes effect, and meanwhile a starting member satisfies the rule for both sets. `tests/control/test_quorum.py`
explores every interleaving of one write, one rolled-back disk and the spread of the records, and finds this loss when the rule
ignores the change. The model treats the merges behind one stage as one step.

etcd's `strict-reconfig-check` is off. It refuses every new member while any member is down, which rules out both replacing a
lost machine and rejoining with an old disk while another is absent.

## The start order with partial views

For three, "at most one member that is behind the longest log may run" was enough. The direct extension to five fails, because
each member hears from a different three peers. Counting an unheard peer as running lets only two of four start. Counting only
the peers that are visibly behind lets three lagging members start, if the two holders of a write have equal logs. The rule is
now a rank: a member that is behind waits if a majority of its peers already runs or precedes it. The last of any three lagging
members then waits, whichever peers it hears. `tests/control/test_start_rule.py` checks every state for safety and progress.

Two cases remain open:

- etcd changes its voters at some moment of the applied stage, which lasted about half a second in the tests. The order uses
  the larger set then, because applying both can leave too few running. A loss would need a power failure in that stage and
  a copy from its last second.
- A record that reached only absent nodes before a restore replaced the metadata store can share its number with a later one.

## A confirmation from a disk that is gone

A ledger node can confirm a write, lose its disk, and catch up before any peer has received that write. Session ids in every
reply would detect it. Instead, a write that took a second or more is repeated once, because no node recovers faster, and one
lost disk affects only one round. That costs nothing on the usual path.

## The override

Extending `--trust-disk` to the peers would have made one flag enough. But it would silently widen what a released flag declares,
and a flag that is left in a unit file would cover every later start of a peer. `quorum resume` applies only to the supervisors
that run at that moment, and needs no restart.

## Power loss on separate machines

Five virtual machines with 4 AMD EPYC CPUs each, etcd 3.4.23, 64 shards, 30,000 records, no TLS, and `ledger_archive = "none"`, so
that only the quorum protects erasures. The client was `journal/experiments/power_loss.py`. All five lost their unsynced writes
at once, under erasures. The absent one stayed unreachable for 31 s after the others' start. A rollback was to a copy from
about 8 s earlier. Times are from the start of `expunge node`, with compiled kernels and bytecode; they exclude booting.

| Absent | Rolled back | First prediction | First acknowledgment |
|---|---|---|---|
| 1 | | 9.2 s | 14.1 s |
| 2 | 3 | 11.2 s | 15.5 s |
| 3 | | 10.2 s | 14.4 s |
| 4 | 5 | 11.1 s | 15.2 s |
| 5 | | 11.3 s | 14.4 s |
| 1 | 2 | 10.1 s | 14.2 s |

All 1,773 acknowledged erasures were still known and their users absent from the export. No other user was lost, none of
4,189 predictions had an outdated version, and every audit matched.

On one machine, every promise held in `python -m faults --seed 1 --node-count 5 --fault-count 30 --kinds change_quorum
resume_without_member kill_node wipe_node roll_back_node isolate_node`. Two earlier runs of it did not finish. In the first, the
harness kept repeating a removal that would have left two members. In the second, the source tree was updated during the run,
and the nodes failed on an import.

## etcd's versions and log

Removing a 3.4 member among 3.5 peers raises the cluster's version, so the check precedes the removal. Only 3.4.23 and 3.4.16
were available to run: the refusal is tested with a program that reports another version, and the flags for 3.6 and later come
from etcd's pull requests.

The log reader verifies CRC-32C in Python, and only for the last two records and those with a zeroed sector, since a power loss
can tear no others. That avoided a compiled dependency for one check at start-up.

## A promotion that etcd 3.5 does not store

On 3.5.16, the version of Debian 13, a promoted member stayed `"isLearner":true` in every member's database. etcd's issue 19557
says that 3.5.1 to 3.5.19 do this, and that 3.6 then takes such members for learners, and does not start with two. 3.6 was not tested.

| Option | Result |
|---|---|
| Refuse `quorum add` on those versions | Debian 13 could not replace a machine. Not built. |
| Add the voter at once, in the prepared stage | The start rule assumes that etcd's voters change only in the applied stage, and a node without a working etcd would already count. Not built. |
| Remove the learner instead of promoting it, on those versions only | Chosen. The learner has shown that etcd runs there, and a removed member already rejoins as a voter. |

With one of three members lost, the two others have no quorum from the addition until the new voter runs. That voter used to read
the member list through consensus before it started, so it now reads one member's own list. The seven tests of
`tests/deploy/test_quorum_changes.py` pass on 3.5.16; the one that reads the stored members failed there before.
