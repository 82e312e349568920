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
suspect. It starts after 0.6 s without a commit, so it overlaps the timeout. Beyond about 250,000 erasures it is the longer of
the two, and the failover then still grows with the backlog, up to the queue's limit.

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
