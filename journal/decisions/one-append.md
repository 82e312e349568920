# One ledger append for a wave

## Problem

At [`large`](large-time-breakdown.md), 0.9 s passed from the leader's receipt of a wave's first list to its first job. Ten concurrent lists of 50,000 ids became two or three entries, each
written after its parent's commit. The leader compressed each and sent it to four other members, which was 36 MB.

**The limit.** 500,000 user hashes with their shard indexes are 9 MB. They cross one link into each ledger node, which takes 36 ms at 250 MB/s, and are written once, which takes 69 ms at 125 MiB/s.
A lookup and a commit add two round trips. That is about 0.15 s, if the gateways end together and the leader's iteration costs nothing.

## The changes

1. **Packing.** Half of a user's tombstone is zeros. Entry format 2 stores a list of 4,096 or more users without them, and a gateway sends it so. The leader also keeps the encoded entry for the archive, whose
   file is built in a thread. Before, both ran on its event loop between the commit and the replies with the first jobs.
2. **Staging.** A gateway sends such a list to every ledger node while it sends it to the leader. The leader's append then holds only the other fields and a checksum. A node that cannot build those exact bytes within 0.25 s gets
   the whole entry, so nothing depends on a staged list. The node indexes the entry during the leader's commit, and not for the first job.
3. **Announcements.** A gateway tells the leader of a large body before it reads it. An announced list waits up to 0.3 s for the other announced ones. A lone list waits for nothing, and a single erasure overtakes the
   waiting ones. A gateway no longer puts a single erasure into a list's group.
4. **The gateway's time for each id.** It parses a flat body once, hashes no absent record ids, sorts keys that hold their row indexes, and tests all ids at once for a sigma.
5. **Hedged copies.** The SDK repeats a list after about 0.3 s. The copies counted as ids that wait for their admission, and so held the wave's retrains for one more commit. They no longer count. This was not timed.
6. **Replies before the next iteration.** uvloop runs an expired timer before its ready callbacks. So the leader often ran a whole iteration between a commit and the replies with its jobs. That delayed the first jobs by 43 to 79 ms
   in four of six waves. The timer now queues the iteration behind those callbacks, and the delay was 1 to 4 ms in all of six waves. The tables below precede this change, and time the jobs after that iteration.

## Measurements

[`admission_trace/run.py`](../experiments/admission_trace/run.py) sends the lists through five real gateways to a real quorum of five, with `fleet`'s stand-ins for 48 nodes. Sleeps limit the links to 250 MB/s and the ledgers' disks to
125 MiB/s, and there is no TLS. Each cluster had eight cores of a 32-core machine, four ran at a time, and old and new alternated three times. A figure is the median of a run's four waves, in ms from the client's first send.

| | The first list arrives | The first jobs are sent | A single erasure is durable | The leader sends |
|---|---|---|---|---|
| Before, the mean of four clusters | 181; 152; 137 | 1,487; 1,152; 935 | 740; 751; 379 | 36 MB |
| Changes 1 and 4 | 98; 75; 89 | 858; 586; 636 | 595; 348; 505 | 36 MB |
| And announcements | 103; 97; 84 | 841; 658; 692 | 364; 403; 584 | 36 MB |
| And staging, without announcements | 98; 87; 84 | 657; 606; 580 | 453; 459; 455 | 0 |
| **All** | 109; 92; 95 | **712; 605; 594** | **318; 272; 299** | 0 |

Alone on one core, a gateway's work for 50,000 numbers fell from 46 to 26 ms. A ledger node's write of the wave fell from 72 to 33 ms without the disk's limit, and the leader's encoding and compression from 50 to 9 ms.

[`staged_append.py`](../experiments/staged_append.py) has three real ledger nodes with TLS on four shared cores, without limits. One process plays all gateways. Three runs each, in ms:

| 500,000 ids | Staging | The append | The first job's tombstones, 0.1 s later |
|---|---|---|---|
| Format 1, sent by the leader | | 188; 200; 252 | 56; 71; 76 |
| Staged over new connections | 181; 186; 329 | 50; 71; 134 | 1; 1; 2 |
| Staged over connections that the announcement opened | 60; 78; 79 | 62; 67; 113 | 1; 1; 1 |

At `large` a slot waited for tombstones for about 0.17 s in each shape of wave, whatever its length. I take that for the first job's wait for the index. A later selection costs a ledger node 0.05 ms and a trainer 0.25 ms, and
runs beside the slot's earlier jobs, so the round trip of each job stays.

**Costs.** A gateway sends 18 bytes of an id to the leader and to each member, where it sent 34 to the leader alone. A ledger node keeps up to 128 MiB of lists for 30 s. If a gateway reaches the leader but no majority of the
ledger nodes, its entry is 0.25 s late. A refused or slow upload delays other lists by up to 0.3 s. Lists that name records are neither packed nor staged.

**A wrong guess:** that one entry by itself would start the jobs sooner. With two, the leader queues the 4,096 shards after the first entry, while the other lists still arrive. With one it does so after the append. Commits take
only 20 to 30 ms here, so the saved one does not make up for that. At `large` a further entry took 0.18 to 0.23 s.

**With the other changes of this release,** at 327b9737, against a1f7b6cd. Everything shared four cores of a busy machine, so the figures are higher. The three variants alternated three times.

| | The first jobs are sent | That, from the first list's arrival | A single erasure is durable | Jobs for 4,096 shards |
|---|---|---|---|---|
| Before | 1,272; 1,343; 1,276 | 996; 1,089; 952 | 232; 254; 956 | 4,103; 4,104; 4,102 |
| Without announcements | 896; 889; 863 | 652; 716; 657 | 327; 473; 445 | 4,130; 4,166; 4,242 |
| **All** | 1,001; 932; 879 | 716; 734; 662 | 185; 105; 180 | 4,113; 4,130; 4,121 |

So announcements start no job sooner on one machine. They stay because a single erasure waits less and fewer jobs are repeated. In four of the six new runs and none of the three old ones, the stand-ins' predictors, which had one
core, were stopped for up to 0.14% of a wave. None of the twelve runs with only changes 1 to 4, on eight cores, showed that.

## What stands in the way

The target of 0.4 s is missed: the admission takes 0.5 to 0.6 s on eight cores, and was not measured on separate machines. Its steps follow each other: about 60 ms until the last list arrives, the append with its 69 ms of disk,
100 to 150 ms for the iteration that tracks ten erasures on 4,096 shards and starts the first jobs, and the commit. A single erasure that arrives during the append still waits for it and for that iteration, 0.4 to 0.8 s.

## Not built

| Option | Why not |
|---|---|
| Jobs that start before the last append | Each list names nearly every shard, so such a job is repeated. With one append there is no earlier one. |
| An entry that is written before its parent's commit | A recovery takes an entry as proof that its parent was committed. |
| Lists that are durable by themselves, with entries that only name them | A single erasure would then never wait for a large write. Every reader of the ledger, the archive and the backups would need the lists, and unused ones would need a sweep. It saves the wave only the spread of the lists' arrivals, about 60 ms. |
| Concurrent parts in `erase --file` | It sends its parts in turn, so each still has its own entry. A refused part would no longer stop the later ones. |
| An iteration that admits the entry during its append, and commits afterwards | It would overlap about 0.1 s. No other commit could start meanwhile, so a slow ledger would stop the heartbeats. |
