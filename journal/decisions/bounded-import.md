# An import that is bounded in space, and reads few ranges

## Problem

At the [large profile](large-runs.md), a billion records filled disks of 24 GB with their batches, and were refused. In five rounds that the benchmark paced, they took 645 s.

- Each batch had a range of about 10 kB for each of 4,096 shards. So 3,500 batches were 14 million reads, each a call to a store's one thread, and as many list entries in the leader and its jobs.
- Each batch's index had 229 kB, and each of 384 trainers fetched all of them: 307 GB, for 168 GB of records.
- From 512 batches on, every shard was compacted again and again, and each time most of its segments were rewritten.

**Roofline.** The disks are the limit. A node of `large` writes 10.5 GB of batches and about 8 GB of segments, which is 140 s at 125 MiB/s. A node of `production` writes nine tenths of that, in 127 s. The target there is 190 s.
Each further compaction of unordered records writes the segments again, so an import must have as few as the space permits.

## Few shards in a batch

| Option | Verdict |
|---|---|
| Larger requests | A gateway needs four times a body in memory, and 256 MB gain only a factor of four. |
| The gateway collects several requests, and writes a batch for each range of shards | It cannot answer before all are durable, so a client would need 16 requests open at each gateway. Not built. |
| One call reads a shard's ranges from all batches on a store | 70 times fewer calls, but the indexes, the ranges' headers and the leader's lists remain. Not built. |
| **The client regroups its records, so that a request holds 256 shards** | Chosen. No server changes, and placement needs no secret. |

At 4,096 shards that is 16 times fewer ranges, and each trainer's indexes fall from 800 MB to 50 MB at most. A batch is also deleted once its own 256 shards are compacted, and not at the very end.

The client holds 8 requests' worth of records at 4,096 shards, or 512 MB, and 128 MB at 1,024. Sending each range when it is full would send 16 requests at once and then none, and the leader would take each pause for the end
of the import. So the fullest range is sent whenever the buffer is at its limit, which staggers them. A client that calls `ingest_arrow` itself still makes batches of all shards.

`experiments/import_cost.py` imports 2.4 million records into 4,096 shards on six nodes, in about 28 batches. Alternately, three runs each, in CPU-seconds:

| | All shards in a batch | 256 shards |
|---|---|---|
| Trainers | 56, 55, 56 | 39, 29, 36 |
| Gateways | 9.8, 9.8, 9.3 | 8.1, 5.9, 7.9 |

That is 0.2 ms for each of the 100,000 ranges saved, or 2,800 CPU-seconds at `large`. Batches this small have partial copies, so the experiment has few remote reads, and does not show the stores' gain.

## Space

| Option | Verdict |
|---|---|
| Refuse bulk requests from a number of batches on | The disks' size decides, not the count. Rounds that space does not need would rewrite the segments for nothing. |
| React to a store's `disk_full` | Live records are refused by then too, third copies are missing, and the status raises an alert. It remains as one retry, for a report that comes late. |
| **A store reports that it is nearly out of room, and the leader pauses the import** | Chosen. |

A store reports this once its batches take a third of its room. While most stores do, the leader marks all batches for rewrite jobs, which have the first rank and no limit, and refuses bulk attempts. A gateway keeps the
body for 15 s before its 429, which the SDK follows for as long as it takes. Rewrites, and not train jobs, so that a slow model does not train between the rounds. One small disk pauses nothing, because writes go to the next node.

Bulk batches also no longer count toward the 1,024 from which the older half is compacted. `large` then took **231 s in place of 645**, in one run on 48 machines without pacing.
`tests/cluster/test_import_space.py` imports 123 MB into room for 74 MB of batches.

**Wrong guess:** that a store could report at 8/9 of the batches that it accepts. A compaction first writes the segments, while the batches and their reserve remain. So in that run 25 nodes had `disk_full` for 40 s, and would have refused
live records. The report now comes early enough for both. On 24 GB that is at 7 GB of batches, so `large` still needs one compaction before its training, and `production` now needs one too. This threshold has not run on separate machines.

## Jobs that failed on closed connections

I first blamed the 35 GB of indexes alone, but a later run lost a job with all three owners "closed" at the start of training. Each of 384 trainers then dials each store, at 2.3 ms of its CPU time for a handshake. A read
that waits for that has received nothing, so it started pings, which need a second handshake, and four missed pings closed the first. A connection in its handshake now starts no ping. This follows from the code and one log line.
