# The wave on standard cloud machines

The `production` profile: 300 million records in 1,024 shards of `subword`, on 16 virtual machines with 8 CPUs and one disk of
125 MiB/s and 3,000 IOPS, in three zones, with TLS and a ledger archive in a bucket. f3ac7f7 took 79 s there, and stopped
predictions for minutes. The target is 3 s.

The CPUs are hyperthreads of AMD EPYC (Zen 5) hosts that other tenants share: single machines lost up to 1.5 CPUs to their host. Traffic
between machines passes a tunnel, which takes about 0.8 CPUs of each at this load. Six machines with 384 shards have the same load on
each, and were used for the first steps. `experiments/repeat_waves.py` sends the waves, and `experiments/wave_trace/` records each job.

## Roofline for one node

A node trains 64 shards of 293,000 records, and stores 192. A shard has 44 MB of segments, 36 checkpoints of 1 MiB, and a model of 256 KiB.

| | Work | Capacity | Bound |
|---|---|---|---|
| CPU, kernels alone | 64 x 60 ms on a quiet core; about 100 ms beside a busy sibling | 8 CPUs, less 0.8 for the tunnel and 0.7 for predictions and etcd | 1.0 s |
| CPU, with the bytes that a job must move | And 64 x 80 MB, read or written once at 5 GB/s | The same | 1.15 s |
| Link | 64 models to one peer: 17 MB. Manifests, delta segments and sums: about 20 MB | 45 to 110 MB/s | 0.3-0.8 s, beside the jobs |
| Disk, until recovery | 192 manifests with a delta segment: 15 MB, and 1,700 operations | 125 MiB/s; 3,000 IOPS | 0.6 s, beside the jobs |
| Before the first job, and after the last | A ledger entry and a commit; a sum, a commit, an activation and the acknowledgment's writes | Round trips of 2 to 3 ms, and commits of 10 ms | 0.3 s |
| **Recovery** | | | **1.45 s** |
| Disk, until purged and written | 8.4 GB of segments and 2.4 GB of checkpoints | 115 MiB/s when paced | 90 s |
| Disk, with cold caches | 2.8 GB read | 125 MiB/s | 21 s |

## Steps on six machines

One uniform wave each, so a difference under a tenth is noise. A job's times are CPU time in its thread.

| State | Recovery, s | Job; of that reading, kernel, checkpoints, ms | |
|---|---|---|---|
| [I/O scheduler](io-scheduler.md) and [memory first](memory-first.md), version 1, 6 slots | About 7, from the trace | 340; 57, 235, 38 | The run ended in the overload below |
| Version 2 untuned, whole checkpoints copied once | 7.0 | 310; 50, 235, 19 | 6% of the segments were not cached |
| 8 slots, and all segments cached | 5.5 | 310; 45, 235, 20 | The two changes were not separated |

**A lasting overload.** 50 s into the first purge, reducers failed over after a short stall, and each read 64 or more models of 1.5 MB,
16 at a time. Each read was hedged after 80 ms, as if it were alone. The stores filled 12 GB with replies that nobody awaited, and
did not recover. A read's hedge now grows with the bytes in flight; [the reducers' part](striped-sums.md) has the rest.

**A shard's home was wrong after an election.** A job on new records waited 45 ms for its checkpoint with 1 ms of CPU: a new leader took the
node of a shard's next job for the one with its checkpoints, and never corrected that. The report now names the node, and the wait is 1 to 2 ms.

**The first wave after an import** was slow in the last release too, and its cause was guessed to be the deletion of batches. Here it
was the page cache: batches, segments and checkpoints together exceed the memory, so 5 to 8% of the segments had been evicted, and a node's
trainers were idle for up to 3 CPUs. The scrub already samples the segments. When it has to read one from the disk, it now stops
pausing. Dropping the batches from the cache was not tried, since the import's own jobs read them.

**Checksums.** BLAKE3 takes 0.16 to 0.19 ms for each MiB, and XXH3-128 0.019 ms. A job verifies 44 MB and hashes 36 MB.

## The import on 16 machines

The first import with TLS never finished. Two causes reinforced each other:

- **My regression.** A store read a range into a `bytearray`, which zeroes its pages while it holds the GIL. For a batch of 64 MB that took 0.3 s,
  and 64% of a store's samples. Connections timed out, so jobs failed, and repair read more batches. TLS also encrypted a whole batch
  in one write; frames now go out in parts of 1 MiB.
- The leader took any gap of 2.6 s between two batches for the end of the import, and started 1,024 jobs. An open bulk attempt now counts too.

Then its 1,024 jobs, which each read 700 ranges of batches, failed in a second lasting overload. Each read was hedged on all 15 other nodes,
and a ping that timed out after 0.5 s discarded its connection. About 130 processes pinged each store, which then spent its one
thread on TLS handshakes. Hedging by the recent reads' duration, and only among the owners first, was not enough: 220 shards had trained
when I stopped it. Once a connection was kept through 3 s of silence, 400 shards trained in 28 s. Six machines had shown neither overload.

On capped disks there was a third. The 128 first jobs each kept 8 groups of 4 MB in flight, which is 7 s of every disk. A write was hedged on another
node every 0.6 s, so the stores queued 7 to 10 GB each, and writes timed out. Large writes are now hedged after 5 s, a job keeps 3 groups in flight, and a store
refuses writes beyond a bounded queue. The three changes were not separated.

An import needs room for its batches and its segments at once, about 23 GB on each node. One attempt filled disks with 25 GB free, and failed.

## Steps on 16 machines

Uniform waves under the full load. The cluster was restarted between rows, and the hosts' speed varied, so a difference under 0.5 s is noise.

| State | Recovery, s | What the trace showed |
|---|---|---|
| 8 slots, first wave after the import, with repair running | 5.9 | Three nodes waited 170 to 440 ms a job for segments |
| The next wave, once purged | 3.9 | Jobs end at 3.0 s. 171,239 predictions took over 1 s, because **the one load machine's tunnel was saturated**. From five machines, none did. |
| Two waves 20 s apart | 4.2; **18.9** | Each shard's rewrite was 15 s overdue, and went before its retrain |
| A wave of short jobs goes before rewrites; bulk I/O waits for bursts of small writes. Five waves, 30 s apart | 5.3, 6.5, 6.2, 5.3, 5.0 | Commits of 100 to 400 ms during the purge. After 3 s the last jobs left their data, and read for 1 s. |
| The I/O rate levels off at 90%; no checkpoint is flushed in a wave; locality for 10 s. Three waves | 4.6, 5.4, 4.9 | A quiet acknowledgment during a purge fell from 210-510 to 170-180 ms. Two groups in a row took 0.5 to 0.9 s each after the last job. |
| The rest of a wave is committed without a prefetch | 4.7, 4.9, 3.8 | The one remaining sum took up to 0.95 s. **Six reducers summed 170 models each, and ten summed none.** |
| First owners balanced over the zones | 4.0 | Jobs end at 3.4 s, and the version is served 0.55 s later |

The first owner was always in the zone with six nodes, because a shard's owners were sorted by how many shards they had. I had blamed the
order of announcements for the slow tail, and changed that first. Its gain by itself is therefore not known.

**What is in the way of 3 s.** The jobs are bound by the CPUs: under 1 of 8 is idle. A job takes 150 ms of CPU: 92 for the kernel, against 57 on a
quiet core, 39 to read and match 44 MB, and 13 for checkpoints. A node runs about 69, since the first ones restart for the wave's later requests. That is 10.4 s of CPU,
and the trainers get about 3.7 CPUs. The stores take 0.75, predictors 0.5, reducers 0.35, the tunnel 0.8 and other tenants 0.2; about 1 is not attributed.
The roofline assumed 6.5 CPUs for jobs, so it was too optimistic. Not tried: mapping the segments, letting the store adopt the trainer's buffer without a copy,
and holding the first jobs for the wave's other requests.

## Faults during a wave

Two of them left the cluster slow after they had ended.

- **A link of 20 Mbit/s.** The wave took 34 s, and the next two 38 and 33 s with the link restored. At times nine predictors refused requests, although retries
  on the others all succeeded. Each of 16 reducers moved the models of the nodes that it avoided to their next owners, so each asked every node for another
  partial sum. That work made more nodes late. The slow node took nearly all others for failed, and asked one for all 1,024 models. A node's models now move to one
  substitute as a whole, so there are 16 partial sums for a version whatever the reducers think of each other.
- **A disk at 5 MiB/s.** Five minutes after it was fast again, its store wrote 2.4 MB/s and held 14 GB of third copies. By my reading, one slow probe marked a
  whole window as congested, and each such window lowered the rate again. Slow probes must now take a tenth of a window, and a rate far below the
  best one grows by 15% a second.

Waves every 40 s outrun the purge. After 300 s the overdue rewrites go first, as intended, and such a wave took 54 s.

A review found that the substitutes' rule stopped all sums while the first six nodes of a ranking were down. The last round may now select any node.

With those fixes, the slow link left no lasting overload, but its wave still took 16 s, and 26 s for the leader's link. I did not trace them. The client polls every
gateway in turn with a timeout of 15 s, the slow one too, which may be part of it. That timeout is certainly why two waves with a power loss both measured 15.2 s:
the leader's trace had every model committed by 4.2 s, and by 8.2 s when the leader was lost. With that gateway left out, a third took 8.5 s, a minute after all disks had stalled.

When a zone first returned, 6,508 predictions took up to 1.4 s. The median of them had waited 1 s in its generator, whose one thread had 255 connections to open again. With three
threads, none took over 0.74 s. After etcd was thawed, the first leader came after 11 s; after the stalled disks, the last election came after 50 s. Neither is traced.

## The three runs

b7b96c4, on three clusters at once. Each passed every check, and 5.2 to 6.1 million predictions from each of four further machines were all answered within 0.33 s.

| Import | Trained, s | Recovery: new, adjacent, uniform, s | Purged, s | Written, s |
|---|---|---|---|---|
| Capped | 380 | 3.25, 4.71, 4.03 | 8, 75, 113 | 24, 73, 99 |
| Not capped | 322 | 3.40, 4.88, 4.27 | 7, 82, 108 | 25, 71, 109 |
| Not capped | 324 | 2.77, 5.16, 4.30 | 7, 71, 222 | 24, 70, 179 |

The slow purge had one node that lost eight times as much CPU time to its host as its neighbor. Its idle fsyncs took 0.5 to 34 ms, although its disk wrote 136 MB/s, and
`disk_slow` named it. The scheduler probably took that noise for congestion. New accounts need little training and still take 3 s, and the adjacent wave is slower than the uniform one.
I traced neither, and they are the next place to look.
