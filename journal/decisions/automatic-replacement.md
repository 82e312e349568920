# Draining and automatic replacement

## The problem

After a machine was replaced, the dead member kept its seat, and every purge waited until someone ran one to four commands. Retiring a running
node took three commands and a choice of its successor. An orchestrator could not ask whether the cluster can spare a node.

## Draining

`expunge drain` is a sequence of the existing requests, and stores nothing: add a successor, remove the member, remove the node, and wait. A drain
that the leader runs would survive the command, but needs a stored state and a way to cancel it. The command is repeatable instead. It adds a successor only
to an odd number of members, so a repeat after the addition does not add a second.

It waits for more than `remove-node` does: also for the copies of any other node that is down, because the caller is about to delete a disk.

`/health/stoppable` is deliberately strict. Any other store that is down refuses, even with five members and repaired copies, as with
`status --wait-healthy`. It is no lock: that would need an owner and an expiry, and a disruption budget already is one.

## The seat

| Order | For | Against |
|---|---|---|
| Add, then remove | The dead member is the only state needed | Impossible if the new node has the old name or address. Four members with one dead need the newcomer to stay up |
| Remove, then add to any even number | No state | It would undo an operator's change from five members to three |
| **Remove, then add, with `Quorum.vacancy`** | One path for every kind of new machine | One more stored field |

The vacancy is part of the record that the removal commits, so a new leader continues, and knows the zone.

"In the same zone if possible" has a trap. With one member in each of three zones, any other zone's node gives that zone the majority, so
a zone's outage of five minutes would leave a cluster that no longer survives the loss of a zone. Moving the seat back later would be a second mechanism. Such a seat now waits.

## The volume

Under the same name, a new disk id proves the replacement. Under a new name nothing does: the leader sees one node fall silent and another join. The
policy therefore defines it. A new node replaces one of the members of its zone that have not polled since it joined.

**What failed.** The first version matched nodes by the leader's times of the last poll and of the join, and stored only the resulting pair.

- The simulation's third seed declared an unreachable node destroyed. The node that was really replaced had died less than one timeout before the join, and still counted as running.
- With a delay against that, 72 of 300 seeds needed an operator, and five more never finished. A change of leader had lost the times.

The second version has no times. A join stores its zone's members as candidates, and each poll strikes its sender out. The sets of one zone are nested, so the members of a set are all
replaced once as many joins have subsets of it as it has members. It is shorter, and all of the same seeds finish without an operator.

**That was still a guess, and is deleted.** A node that is added for capacity, while another of its zone is unreachable for the whole timeout, is indistinguishable from a
replacement. The policy then reported a purge while the unreachable disk held the records, which breaks P8. I had first called that a limit, and put it in the manual. The simulation missed it because it never added a node for capacity.

| Option | Verdict |
|---|---|
| A declared size for each zone | Wrong again as soon as a group is scaled without a change of the configuration |
| `--replaces NAME` on the new node | Redundant: whoever knows the old name can give it to the new node |
| **Only the same name proves a replacement.** A platform that invents names runs `remove-node` in its termination hook | The platform alone knows that it has destroyed a machine. The stored candidates and half of the module are gone |

**A volume that returns under its node's name** is an old disk. Its store sweeps before it serves, but its ledger and etcd wait only for their own catch-up, and
not for that sweep. They hold no records, and the sweep needs a leader, who may need their vote.

## Tests

`tests/simulation/test_automatic_replacement.py` runs the real control machine and planner among machines that are cut off or replaced in three ways, with
changes of leader and nodes that cannot join. The repair and the stages of a change are models there. In 1,000 seeds it completed 2,728 replacements of a member, and declared no volume wrongly.
The same file runs the main simulation with the policy in place of its operator.

`tests/deploy/test_automatic_replacement.py` kills the leader of three real nodes under traffic, and starts a new name. No request fails, the seat moves, and the erasure is
purged with no command. The old volume then returns, and last a disk is emptied. It shortens the timeout to 6 s, and the stores' 60 s before a substitution to 10 s.

Two more cases ran once on real processes under the same traffic, with no failed request. A leader that came back with its name, a new address and an empty disk had its seat
after 41 s, and the purge took 25 s. A drain of the leader was interrupted in each change of the quorum, and the node was killed when its copies began to move. The third command succeeded.
