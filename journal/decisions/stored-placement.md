# The stored placement

## The problem

[Zones](zones.md) balanced the shards with a rule that needs only names and zones: each shard goes to the nodes with the fewest earlier
shards. One different choice changes the counts for every later shard, so a 201st node moved 2,184 of 12,288 copies, where 61 are
its own. The rule also costs one hash for each node and shard: 0.7 to 1.1 s of CPU time at 200 nodes and 4,096 shards, in every
process, and on the event loop of each new leader.

The minimum for a change is the number of copies that the new node ends with, or that the removed node had.

## Options

| Option | Copies moved | Cost in each process | Why not |
|---|---|---|---|
| Plain rendezvous hashing | The minimum | The same hashes | The busiest node has 10 to 38% more, and a wave waits for it |
| A history of joins, which each process replays | Near the minimum | The first layout, and then every step | It keeps the 0.7 s, and freezes the algorithm as a stored format. Not built |
| **A table of owners** | Near the minimum | 6 ms to decode | Chosen |

The control state has one table for each ensemble, of 6 bytes a shard. It travels inside the list of nodes: each entry is a
`PlacedNode`, with the shards that it owns. So the digest of the list covers it, and no caller of `set_nodes` has changed. At 200 nodes and
4,096 shards the list grows from 13 to 37 kB. An ingest attempt and a pin still carry the whole list each time.

The price of a subclass is that a field of type `NodeConfig` refuses it when it is decoded, which the type checker does not see. The three
processes that pass nodes on call `get_config()`.

## The algorithm

1. Drop the removed nodes, and an owner whose zone the shard already has.
2. Give each vacancy to a node with the fewest shards, in an unused zone. Ties go by rendezvous rank, because the first in rank was the substitute while the owner was down.
3. Move a copy from the fullest node to the emptiest, while they differ by two or more and the zones allow it.
4. Reorder each shard's owners until the first owners are balanced. That moves no copy.

A cluster without zones starts with the unbalanced rendezvous layout. Step 3 would remove that imbalance at its first change, and move many more copies
than the change needs, so there only a new node receives.

**An upgrade moves nothing.** A leader that finds no table computes the old rule once: steps 2 and 4 on an empty table are that rule. A test compares
seven layouts with digests that the old code made. This costs 0.9 to 1.2 s at 200 nodes, once in a cluster's life. An ensemble that is
created later has no copies to keep, so its ties are broken at random, in 0.08 s.

**A wrong table costs only time.** A reader asks every node before it calls an object lost, and a store drops a surplus copy only after its
owners have confirmed theirs. A process without a table uses plain rendezvous order. A restore keeps the old state's table and writes by it. If the metadata is
lost, the restore and the next leader both derive the same first table.

## Results

`python journal/experiments/placement_moves.py` makes 40 random additions and removals. The figures are copies moved over the minimum,
as the mean (and the worst step).

| Nodes; shards | 3 zones: add; remove | 4 zones: add; remove | No zones: add; remove |
|---|---|---|---|
| 6; 384 | 1.00; 1.00 | 1.00; 1.05 (1.37) | 1.00; 1.00 |
| 16; 64 | 1.00; 1.00 | 1.01 (1.10); 1.04 (1.29) | 1.00; 1.00 |
| 16; 1,024 | 1.00; 1.00 | 1.01 (1.05); 1.05 (1.41) | 1.00; 1.00 |
| 48; 4,096 | 1.00; 1.00 | 1.00; 1.04 (1.14) | 1.00; 1.00 |
| 200; 4,096 | 1.00; 1.00 | 1.00; 1.04 (1.32) | 1.00; 1.00 |

With four zones, a vacancy can go to only two of them, so step 2 leaves some imbalance for step 3. No node was the first owner of more than
1.1 shards above the mean.

| CPU time at 200 nodes and 4,096 shards, three alternating runs | Before | After |
|---|---|---|
| A process learns all owners | 1,141, 713 and 698 ms | 5.8, 5.7 and 6.5 ms |
| A new leader loads the table, in addition | | 2 ms |
| The leader adapts it to a change | As the first row, in every process | At most 66 ms |

Giving zones to 16 running nodes, one at a time, moves 30% of the copies in all, against 72%.

On real processes (`journal/experiments/placement_cluster.py`; six nodes in three zones, 96 shards, counted from the files), a seventh node
moved 32 of 288 copies and a removal 32. Both are the minimum.

A replacement under the same name moves nothing but the repair. One under a new name is an addition and a removal, and so moves two nodes' worth.
