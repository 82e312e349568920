# Zones

## The problem

Replicas were placed by rendezvous hashing over node names. With 16 machines in zones of 6, 5 and 5, 40 of the 560 sets of three
nodes lie in one zone, so the loss of a zone would make 2 to 4% of the shards unreadable. The quorum was the first five nodes of the
file, and a file that lists its nodes zone by zone puts all five into one.

## Choosing one owner in each zone

A wave takes as long as its busiest disk, and every owner writes every model. A node in a zone of five must own 205 of 1,024 shards.
`python journal/experiments/zone_balance.py` gives the means over 20 sets of names:

| Rule | Busiest of 16, 1,024 shards | Of 6, 384 shards | Of 16, 64 shards | Copies moved by a 17th node | By giving zones |
|---|---|---|---|---|---|
| The first of each zone in rendezvous order | 225 (worst 239) | 206 | 18 | 5.6% | 27% |
| **The node with the fewest earlier shards, then that order** | 205 | 192 | 13 | 17% | 51% |
| The same, with counts rounded down to a multiple of 4 | 206 | 192 | 14 | 14% | 40% |
| Of 16 | 208 | 192 | 16 | 10% | 33% |
| Counts in steps of 3% | 206 | 192 | 13 | 14% | 44% |

The plain rule costs 10% of every wave, and 38% with few shards. Exact balance costs three times the moves when a node is added,
which is rare and runs in the background. The rounded rules save some moves, and add a constant that is wrong for small ensembles.

A table that the leader stores could have both exact balance and the fewest moves. It was not built: it would be control state that
every message with a list of nodes and every restore must carry. The chosen rule needs only names and zones. It does not even need the
shard count, because every prefix of the shards is balanced. A process computes 1,024 shards once, in 16 ms of CPU time.

That table has since replaced the rule: see [the stored placement](stored-placement.md).

A node that times out does not change the layout. Its copies go to the next node of its zone in each shard's ranking, so nothing
else moves. Batches are many and short-lived, and use the plain rule.

## Giving zones to a running cluster

Each store reports its own zone, so a rolling restart of 16 nodes passes through 16 layouts.

| Balanced | Copies moved over all steps, for 1,024 shards |
|---|---|
| From the first node that has a zone | 228% |
| **Once every node has one** | 72%: at most 5% a step, and 43% at the last |

Taking the zones from the leader's file would make one step of it, but each failover during the restart could reverse that step.

A node's identity was the equality of its `NodeConfig`, in the quorum record, the membership and the supervisor. With a zone in it,
a restarted member would no longer have been a member. Equality therefore ignores the zone. Overriding `__eq__` was not enough: a
msgspec `Struct` has its own `__ne__`, and two nodes were both equal and unequal.

## Two rules that zones broke

**A write was confirmed by any two nodes.** After one owner fails, the next node may be in the zone of another, and the loss of
that zone would then lose a confirmed record. A write now counts one copy in each zone. With a zone down it makes two copies, and
the repair adds a third after a minute.

**A surplus copy was dropped once the owners had confirmed theirs.** That was safe because all stores ranked the nodes in the same
order, whichever they believed to be members. Two stores with different layouts can each take the other for the owner. A store now
marks a copy before it asks, and confirms no marked copy, so the store that marks last always leaves three.
`tests/services/store/test_zone_placement.py` fails with either rule removed; without the mark, two of four copies remain.

## A wave with a zone down

`PYTHONPATH=. python journal/experiments/zone_wave.py ZONES` runs nine nodes with 256 shards on etcd, freezes nodes 2, 5 and 8, and
erases a third of 6,000 users. One run each, on one machine at a load average of 60 to 80 on 32 cores:

| Zones | Result |
|---|---|
| None | Not retrained after 90 s: one shard had all three copies on the frozen nodes. |
| 3 | Retrained in 7.8 s, which includes the timeouts of the frozen processes. All 256 shards vote. |
