# What a build takes from the served ensemble

**Problem.** The first run of `benchmarks/ensemble_build.py --profile medium`, with four nodes on one disk, missed two targets: the
build took 51.3 s against 46.6 s for the import, and waves took 1.5 s during the copy and 2.8 s during the training, against
1.5-1.8 s. One acknowledgment took 7.9 s, and the p99 of ingest to vote was 24 s. Separately, a core answered 5% fewer predictions
than in release 0.1.0.

The evidence below is a trace of every attempt, beside the disk's counters and the dirty page count, at medium and at half of it.
Other work shared that machine.

## Causes and changes

| Evidence | Change |
|---|---|
| Checkpoints are written without fsync. The build raised the machine's dirty pages from 5.2 to 8.6 GB, and the kernel's background threshold was 8.8 GB. Writeback then ran for 7 s, in which 2 to 17 ingest jobs a second finished instead of 40, each in 1.5 s instead of 0.2 s. Another process's `sync` was not ruled out. | A build flushes its checkpoints in steps of 4 MiB. Dirty pages then stayed between 4.4 and 5.5 GB, and no such stall occurred. |
| A store has four threads for segments and models, and four for batches. A model therefore queued behind a build's segments, and ingest behind its copies. This was read in the code, and is reproduced by a test. | Copy jobs and unpromoted shards have their own four threads. |
| A wave cancelled the six build jobs that held a slot. Nine others had announced their end, and wrote for up to 0.3 s of a 1.3 s wave. | A wave cancels those too. |
| A wave's rewrites took 0.8 s each beside a build, and 0.3 s without. After 15 s a rewrite precedes its shard's next retrain, which probably explains the slow second wave. That was not observed. | A build gets an eighth of the slots while a wave's rewrites are queued. |
| The first 16 copy jobs start together, so ingest jobs preempted most of them. One slot returned every 10 s, and the build ran in 4 to 6 of 16 slots. | Each job that starts returns a quarter of a slot too. |

A build's jobs have the same CPU and disk priority as a wave's: all trainers run at niceness 19, and the stores do the writing. A lower
priority for the store's build threads was not tried, because such a thread can hold the GIL or a file system lock.

## Results

The changes were not measured separately. Medium on four 8-core virtual machines with tunnelled networking, in this order:

| Changes | Import; build, s | Waves alone; during a build, s | Ratio | Acknowledgment p50; slowest, s | Ingest to vote p50; p99, s |
|---|---|---|---|---|---|
| On (new machines) | 80.6; 101.9 | 2.06, 1.85; 3.48, 2.22 | 1.46 | 0.20; 2.0 | 5.8; 12.2 |
| Off | 75.1; 84.4 | 2.59, 1.55; 1.68, 1.98 | 0.88 | 0.14; 0.60 | 4.5; 6.3 |
| On | 72.1; 84.7 | 2.78, 1.54; 2.43, 2.38 | 1.11 | 0.19; 0.83 | 5.2; 7.5 |

**On separate machines the changes gained nothing, and the run without them had the lowest latencies.** That run had no stall to remove.
In the last run the copy took 42.0 s instead of 47.8 s, and the training 42.7 s instead of 36.6 s, as more slots and the flushes would
predict. The faster return of slots is the first suspect for the latencies. The first wave after an import is slow, which lowers every
ratio: against the second wave alone they are 1.54, 1.18 and 1.56. The changes stay for the stall on a shared disk. The deciding
measurement, alternating runs of each change on one idle machine, was not made.

On one 32-core machine at a load average of 94 to 172, with the changes, the slowest acknowledgment took 1.3 s, the p99 of ingest to
vote was 10.0 s, and the build took 90.5 s against 48.4 s. The run without them was interrupted before its report.

## Predictions

`experiments/request_instructions.py` counts the instructions of a request's Python path, without the socket and the model.

| Requests in a batch | Release 0.1.0 | Before | Direct decoding and a cached head | Also cached constant fields (chosen) |
|---|---|---|---|---|
| 128 | 20,700 | 23,900 | 21,100 | 19,900 |
| 16 | 24,100 | 28,100 | 25,500 | 24,200 |

Each request had gained two calls to decode its body (for large bodies and lone surrogates) and the response's `ensemble` field, and
each batch the cost estimates of [overload handling](overload.md). CPU time varied by a factor of two on the shared machine, so it
could not show this. `benchmarks/peers/serving.py` was not repeated.
