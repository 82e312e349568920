# Elections with a full admission queue

## The problem

With one store frozen and 152,000 unfinished erasures, elections never ended. A new leader committed its takeover, and then read
and decoded the whole state without a heartbeat, so the next standby deposed it after two seconds. Reading the code showed two
more steps of the same kind: a snapshot wrote the whole state in one commit, and one iteration purged every erasure that was due.

## Options

| Option | Outcome |
|---|---|
| Heartbeats while loading | Ends the elections, but a failover still takes the timeout, plus the read, plus the decoding. Not built. |
| A takeover timeout that doubles | Also slows repeated real failovers. Not built. |
| Load erasures lazily after the takeover | Every lookup and each shard's ordered queues would need a second path. Not built. |
| Standbys follow the log, and decode before the takeover | Chosen. The takeover compares the commit number, so the decoded state is exact or is discarded. |

Decoding 500,000 erasures took 2.8 s of CPU on a busy machine, and 2.7 s without the garbage collector, which was my first
suspect. It started after 0.6 s without a commit, to overlap the timeout. Beyond about 250,000 erasures it was the longer of
the two, which the last section addresses.

The leader's own steps are bounded too. The log is compacted 256 KiB at a time, in a form that release 0.1.0 reads. Each part of
a large commit counts as a heartbeat. An iteration acknowledges and purges 10,000 erasures at most, and stops publishing models
after 20,000 changed keys. One shard's results, and the fences at a deadline, are still one commit.

## Measurements

`python benchmarks/failover.py`: 500,000 individual erasures, three nodes on one machine with 32 EPYC cores, etcd.

| Frozen | Machine | Failovers, s | Drain, s | Unplanned terms |
|---|---|---|---|---|
| A store | Idle, three runs | 4.6, 5.3; 3.4, 3.7; 3.1, 3.2 | 5.8-6.9 | 0 |
| A store | Load average 40 to 67 | 6.1, 8.5, 5.6 | 13.5 | 0 |
| The trainers | Load average 35 to 50 | 4.2, 4.3, 5.4 | 35.1 | 0 |

The changes were measured only together.

## Standbys keep the erasures decoded

One failover in six still took more than 5 s. I expected MessagePack to dominate, but without results it was 0.28 s of 1.83 s.
The rest links each erasure to its shards' queues.

| Change | Gain at 500,000 erasures |
|---|---|
| A standby decodes each change, and decrypts its routes, as it follows the log | 0.9-2.6 s of CPU leave the failover |
| No garbage collection while linking | With results, from 2.4-2.9 s to 1.6 s; without, 0.2-0.3 s |
| `Erasure` is a Struct | Creating them: from 0.8 s to 0.4-0.5 s |
| Deadlines are Structs, and early fences are selected lazily | The first iteration with nothing enforced: from 1.4 s to 0.95 s |
| The loser of an election keeps its state | It does not read the log again, which takes 9-11 s at load 50 |
| A restarted leader reads the log once, not twice | It is a ready standby 4-7 s sooner |
| Keep the linked queues current too | Not built: a second implementation of every transition of an erasure |

The CPU times are single runs at a load average of 30 to 40. Then `python benchmarks/failover.py --failovers 6`, with a store frozen:

| Build | Load average, start and end | Failovers, s |
|---|---|---|
| The first four changes | 40, 38 | 3.7, 9.6, 3.3, 2.9, 3.1, 3.3 |
| With the fifth | 29, 72 | 4.3, 3.8, 4.3, 12.9, 4.5, 5.6 |
| The same, traced, four failovers | 61, 53 | 3.8, 3.6, 2.9, 3.6 |
| With the sixth | 37, 16 | 2.7, 2.6, 2.7, 3.0, 2.8, 2.8 |

The loads differ, so the rows do not isolate the changes. Two seconds of each failover are the timeout, which hides 1.4 s of
the linking. The trace caught no outlier. It showed that a restarted controller needed 14 to 18 s to become ready, which is longer
than the benchmark's pause, so the likely cause is a failover without any ready standby. That case still takes a whole read of
the log.
