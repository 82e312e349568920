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
