# Joining by seeds

## The problem

`[cluster] nodes` had to list every machine, so each addition changed every file, and a machine that a platform named could not start. A node exited if its own
name was not yet in DNS, or if its empty disk could not reach the bucket. It listened only on its advertised host.

The list also made founding safe: a new cluster needs every listed member to answer, empty. Seeds must keep that.

## Who founds

| Option | Why not |
|---|---|
| The first N nodes that find each other, behind one DNS name | With more than N machines, two groups can each count N. A partial DNS answer is enough |
| A command that initializes the cluster once | It is an operator's step, and an orchestrator repeats a hook that failed |
| The first node to write a claim to the archive | The archive has no conditional write. Of two claims the later one can win, after the earlier has served |
| **Every seed, each at exactly its listed address, if the archive has no cluster of this id** | Chosen. It is the old rule, for a list that holds only the founders |

Emptiness of the seeds is not enough. Automatic replacement moves the seats away from them, and three seeds with new disks would then found a second cluster. The controllers would
refuse to lead it, but the disks would keep its quorum, and never join. So an empty node reads the archive first, and waits if it cannot.

That read has a second use. The claim names the quorum's members, and the leader updates it, so **the archive is the seed that never moves**. An
auto-scaling group can replace every seed. The first draft followed the claim without a condition, and a test system with production's secrets, archive and id would have joined
production, where a list gets `identity_conflict`. A peer that is no seed must now share a seed with the node.

A list is more lenient in one case, and stays so: when all listed members are empty at the claim's location, it starts empty and applies the archive's erasures. With seeds, further nodes that
no file names may still hold the records, so the seeds wait for `expunge restore`.

**The limit.** An archive directory that is not mounted looks like a new one. If every seed is empty as well, they found a cluster. Nothing that such a node can read differs from a first start.

## One code path

Discovery only fills `nodes`, before the first process starts. The supervisor, the founding, recovery and restore see a list, as before.

The list must be fresh, because a recovery asks exactly those nodes. Passing each node's own list on would collect dead machines for ever. Each store already keeps the leader's
*disk list*, which names the members, so a supervisor answers with that. Nothing new is stored.

A raw copy of all disks at new addresses has the original's addresses in its disk lists, and would have called them as one moved member does. So a disk at
a new address waits for a *running* peer, and a node that still looks for its cluster does not count as running.

## Logs

`--log-to-stdout` follows the processes' files from one thread. Pipes would be shorter, but a stalled collector would then block etcd, and the supervisor reads etcd's file to recognize a
refused start. The price is that a full disk also stops these lines, except the supervisor's own.

## Tests

`tests/cluster/test_discovery.py` runs the decision under 200 seeded schedules of lost replies, restarts, emptied disks and an unreadable archive. None founds twice.
