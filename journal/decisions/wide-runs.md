# The wide profile on separate machines

## The question, written before the first run

0.7.0 acknowledged one erasure in 1.6 s on 63 machines under ingest, against 0.25 s without ingest, and its wave took 8.4 s. We guessed that a fence waits behind the sums of versions
that only add records. Trees for fences, paced ingest jobs and cached replies have since landed on that guess. `fleet` has no sums and no data, and on one machine 63 real nodes share their
CPUs and have no links. So only separate machines can say **in which stage an acknowledgment and a wave now spend their time at 63 nodes**. The smallest cluster that compares with
the released figures is `wide` itself. The run is also the first use of several drivers, on which `large` depends.

## The first run: not a valid result

56239914, five drivers, TLS except to the bucket, capped disks. It cost 59 core-hours, 20 of them before the first request: the nodes refused a bucket without TLS, which my trial on loopback could not show.
**I restarted one store by hand, and stopped the run in its second purge**, so there was no uniform wave, no comparison of scores and no audit. In the first wave's period, one prediction had no 200 within 1 s.

| | |
|---|---|
| Import of 300 million records, until trained | 127 s |
| One erasure acknowledged, p50: quiet; in the wave | 0.90 s; 3.4 s |
| Recovery, new accounts | **10.8 s**, against 8.4 s for the worst shape of 0.7.0 |
| Recovery, adjacent accounts | About 8.3 s, as the sum of its stages |

| Mean, ms | ledger | enforcement | commit | load | leases | report | slot | job | publication | serving |
|---|---|---|---|---|---|---|---|---|---|---|
| One erasure in the ordinary day (two samples) | 33 | 0 | 29 | 64 | 324 | 35 | 0 | 318 | 119 | 77 |
| One erasure, from the wave until its purge | 168 | 1 | 62 | 379 | 1,195 | 468 | 27 | 491 | 150 | 535 |
| New accounts | 215 | 4,778 | 239 | 4,044 | 1,261 | 215 | 2,447 | 1,182 | 1,149 | 4,344 |
| Adjacent accounts | 183 | 5,706 | 71 | 1,492 | 725 | 97 | 3,801 | 775 | 1,129 | 1,592 |

**The guess was at most half right.** A fence now loads in 64 ms. But among 63 shared machines, two to four always lose 25 to 40% of their CPU time to their hosts, and everything waits for those:

1. **An acknowledgment waits for the slowest predictor**, in the stage `leases`.
2. **A lasting overload.** One store fell behind during the import, and its accept queue filled. It then took 60 connections a second, each of which had waited 17 s, while its client had given up after 3 s and dialed again.
   It spent 51% of its time on handshakes for closed connections, never swept, and so blocked every purge until I restarted it.
3. **Another store took its starved CPU for a congested disk**, and blocked the second purge ([entry](io-scheduler.md#a-starved-cpu-is-not-a-congested-disk)).
4. **Short jobs are bound by latency.** New accounts need almost no training, and still waited 2.4 s for a slot. Under 170 ingest jobs a second, a trainer used 6% of a CPU while the leader counted 20 to 50 of 138 slots busy.
   In the trainer, 40% of such a job is the wait for its durable writes.
5. **A node of two cores is 65% busy before the wave**: the predictor 20% of a core, the store 15 to 40%, the reducer 13%, and the tunnel 28%. Trainers run at nice 19, and get almost nothing on a starved node.

The leader used 54% of a core, spread over iterations (18%), replies (12%), commits (9%), the status (8%) and TLS handshakes (4%).

## The full accept queue

`experiments/accept_queue.py` has 500 TLS clients dial a server that needs 8 ms for each iteration and for each handshake. The clients that have had an answer, after 5, 10, 15 and 20 s, one run each:

| State | Answered |
|---|---|
| Before | 137, 137, 137, 137: the overload lasts |
| The server accepts 128 connections in an iteration, and drops those that have hung up | 0, 0, 0, 0: **worse**, because all handshakes advance together, and none ends within its client's 3 s |
| And a client waits 10 s for the handshake once TCP has connected, and does not dial again meanwhile | 0, 0, 500, 500 |
| The same with 16 in an iteration | 304, 500, 500, 500 |

The timeout of TCP's own connection stays at 3 s, so a dead machine or a partition is noticed as early as before. A longer timeout for everything would have delayed the recovery from each partition.

## The second run

**The question, written before it:** with the two blocked purges fixed, several retrains in each slot, and predictors that confirm a version before they have loaded it, does `wide` now finish with
every check, and which stage is the longest? Machines that their hosts starve are the cause of all five findings, and one machine does not have them.

69aec101, on other machines than the first run, for 33 core-hours. **It passed every check**: no prediction failed or took over 0.44 s, recall stayed above 99.5%, the scores equalled independent training, and all 1,024 audits matched.
The hosts were also quieter, with no node that stayed slow, so the gain over the first run is not that of the changes alone. It is one run, and was not alternated with 0.7.0.

| | New | Adjacent | Uniform |
|---|---|---|---|
| **Recovery**, s | 4.2 | 4.5 | **5.4** |
| Purged, s | 6.9 | 34 | 38 |
| One erasure acknowledged, p50, s: before the wave; in it | 0.51; 0.90 | 0.24; 0.96 | 0.52; 1.38 |
| Mean ms of the wave: ledger; enforcement; commit; load; leases; report | 225; 2,342; 138; 985; 274; 160 | 77; 3,405; 122; 295; 171; 230 | 169; 3,592; 113; 309; 226; 734 |
| The same: slot; job; publication; serving | 791; 460; 1,091; 1,221 | 508; 1,603; 1,293; 450 | 1,810; 376; 1,406; 490 |

The import was durable after 71 s, and trained after 93 s. A wave took 1.05 to 1.07 jobs a shard.

**Roofline.** A uniform wave is 1,024 jobs of about 0.12 CPU-seconds. Of the 138 cores, about 65 are free of predictions, stores and tunnels, which gives 1.9 s. The fixed steps before and after the jobs add 0.5 s.
So 2.4 s is the bound and the target of 4 s is within reach. The jobs end after 3.6 s. The remaining 1.8 s are the last sum, the leases and the report, and the report alone took 0.7 s, probably because the purge's writes had begun to share the quorum's disks.
An individual acknowledgment has no single cause any more: in the ordinary day, 16 ms for the ledger, 17 for the commit, 87 to load, 136 for the slowest lease and 38 for the report, over two samples.
