# Where new records wait, and what a purge waits for

## Problem

At the full profile, ingest to vote took 28 s and one erasure was purged in 15 to 18 s. Every predictor loaded every model, so
ingest jobs were limited to 40 a second, and a purge waited until all 1,024 shards had compacted the batches from before it.
Jobs spent 27% of their time reading ranges of those batches from other nodes ([full-scale.md](full-scale.md)).

## Roofline

Live ingest is five batches a second. One batch of 1,000 records has 618 KB in 646 ranges. So jobs read 3,200 ranges a second
at any training interval, and 13 of 16 were remote. A p99 of 5 s needs an interval of about 3.2 s, or 320 jobs a second, whose
models are 30 MB/s of durable writes on each of 16 nodes. The purge of one user needs a retrain, a rewrite and a sweep round.

## Placement

| Option | Files for one batch, 16 nodes | Why not |
|---|---|---|
| One batch on three nodes, read remotely | 3 durable, and 525 remote reads | The starting point. |
| A durable object for each of 64 groups of shards | 192 durable | As many calls as it saves, and an ingest would wait for 64 quorums. Not built. |
| The whole batch on every node | 16 | Each node would receive all live ingest. Not built. |
| **The batch, and a partial copy on each other owner** | 3 durable, 13 without fsync | |

A partial copy is a cache that the batch's own index verifies. The batch's format and its record in the leader did not change,
and neither did backup, export, restore or repair. A bulk batch gets none: its ranges have about 90 KB each, and copies would
double the writes of an import. With a bucket there are none either, since no node's disk may hold records there.

`experiments/batch_reads.py` writes 16 batches and reads them for all shards, alternately, at a load average near 100:

| | Remote reads | CPU seconds |
|---|---|---|
| Without partial copies | 8,440; 8,412; 8,522 | 18.2; 25.2; 21.2 |
| With them | 32; 24; 1 | 0.87; 0.92; 0.87 |

Its 16 stores share one process, so slow reads were probably hedged, and the first row overstates the cost on real machines.

## Purge

| Option | Result |
|---|---|
| Wait only for batches with records of the user's shard | 63% of live batches have some, so nothing would change. |
| The trainer reports the batches in which it matched a record | It would also have to read the batches that its shard has already compacted. |
| **The leader compares 4-byte prefixes of the users' keyed hashes** | No stored format changes. A new leader knows no prefixes, and waits as before. |

One erasure is now purged in 0.46 to 0.53 s at the median at half the medium profile, whose shards train every 3.2 s (six
runs). With 1,024 small shards that train every 26 s, it took 0.7 to 1.2 s on a loaded machine (14 erasures).

## Ingest to vote

With sums, each shard trains every 3.2 s if that needs at most five jobs a second of each slot. Other models keep the limit of 40.

- **A wave's rewrite could hold a shard when its ingest job was due.** It now starts only in the half interval after that job. In
  simulated time, with rewrites of 1 s, the longest wait fell from 4.07 s to under 3.7 s. At half medium, the p99 across a wave
  and its purge was 6.1 to 7.2 s before, and 4.3 to 5.0 s after; the packed segments arrived between those two series.
- **A defect of the first queue by node:** under overload, jobs at their home overtook for ever a shard that had no home. A p99 of
  82 s on a saturated machine prompted the search. Locality now chooses only among the shards of one 3 s period.
- A store rebuilds the references only of the groups that a sweep view changes: 1.5 ms a view before, 0.9 ms after, at 1,024 shards.
  The profile on a loaded machine had suggested a far larger gain.
