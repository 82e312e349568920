# A transformer in a cluster: the wave and the prediction

`benchmarks/neural_wave.py` builds `transformer` with two labels beside `subword` on Davidson's tweets, and promotes it. It times waves against the same training in a process pool, and then kills the leader's node and a worker
in a wave. It checks every prediction, and compares the digests with the pool's and with a new cluster's. The target against PEFT is met. The other two, 1.1 each, are **missed**, though the wave met its target in one run with a spare CPU.

## Roofline

A uniform wave is one full training, so the pool is the roofline. The cluster adds a fold of 12 ms and a sum of 2.7 MB for each version, eight checkpoints for each job, and its control plane. A prediction's roofline is the folded model
itself, plus 20 µs for a request.

## Waves

Three nodes of one slot, with etcd, on three CPUs of a shared machine whose load average was 40 to 110. Five prediction requests a second. Each wave hits the first slice of every shard. Slots run at nice 19 and the pool at 0,
so other programs slow the cluster more than the pool. No idle machine was available.

| Records; shards | The cluster during the pool's run | Wall time: cluster; pool; ratio | CPU seconds: training processes; other processes; pool |
|---|---|---|---|
| 2,400; 6 | Idle | 11.0 s; 8.5 s; 1.30 | 31.1 in all; 20.6 |
| 6,000; 6 | Idle | 17.6 s; 15.3 s; 1.15 | 37.9; 12.4; 39.3 |
| The same, second wave | Idle | 19.3 s; 17.8 s; 1.09 | 38.5; 11.8; 41.5 |
| 600; 6, with SQLite | Paused | 5.5 s; 3.6 s; 1.53 | 9.4; 5.4; 9.0 |
| 22,000; 12 | Paused | 143.8 s; 103.0 s; 1.40 | 321.1; 92.3; 295.3 |

The first three ratios flatter the cluster, since its idle processes took CPU time from the pool. The benchmark now pauses them. The last run was stopped after its first wave. The model's default options changed before the last two rows.

The training processes take 0.93 to 1.09 of the pool's CPU time, with checkpoints, validation and probes. The gap is the other processes: 0.6 to 0.7 cores in the runs of 17 s and more. In the last run that was 32 s for the stores
with their ledgers, reducers and grantors, 22 s for the controllers, 18 s for etcd and 14 s for the predictors. Three whole nodes shared three CPUs, so it is a fifth of them. On nodes of 8 cores the same cost would be 3%,
but that is arithmetic. Nothing was tuned for it.

### With CPUs to spare

These runs have the `subword` branch, unless they say otherwise, and the pool now runs at the slots' nice 19. **No change to the product made the wave faster;** the control plane got CPUs of its own, which the pool leaves idle.

| Machine | Records; shards; slots | Wall time: cluster; pool; ratio | CPU seconds: training processes; other processes; pool |
|---|---|---|---|
| 4 CPUs of the shared one | 22,000; 12; 3 | 94.8 s; 88.7 s; 1.07 | 259; 60; 257 |
| 32 AMD EPYC cores, otherwise idle | 150,000; 30; 30 | 59.4 s; 49.6 s; 1.20 | 1,624; 99; 1,304 |
| | | 60.0 s; 50.8 s; 1.18 | 1,381; 78; 1,346 |
| | | 56.3 s; 70.6 s; 0.80 | 1,527; 86; 1,472 |
| The same, without the branch | | 53.4 s; 59.3 s; 0.90 | 1,411; 74; 1,322 |
| | | 70.7 s; 51.0 s; 1.39 | 1,278; 78; 1,362 |

The larger set adds Jigsaw's comments. Each of those runs was ended by a time limit of 240 s, one more before its wave's figure, so none reported its checks or its prediction costs. With one shard for each slot, the slowest core decides both times,
and the host withheld up to 123 CPU seconds in a run. The ratios below 1 are that noise, so **the figure is 1.2**. The branch's cost is not resolved. The 9 s of the gap were not profiled; one candidate is the single disk, which takes all three copies of 240 checkpoints of 13 MB.

A profile of a wave of 1,200 records in 6 shards gives the fixed costs:

| Cost | Size |
|---|---|
| From the request until the slots train | 0.55 to 0.6 s |
| In the plug-in's process, for each job: two probes, each a fold; eight checkpoints; the export | 0.2 s; 0.2 s; 0.07 s |
| The stores and the predictors of three nodes, for each job | 0.4 s each |
| Three idle nodes: controllers, stores, etcd | 0.35 cores |

So a job pays about 1.3 CPU seconds, which is 3% at 5,000 records. The probes are what detects a changed file, so they stay.

### Against PEFT

`--peft-epoch-counts 1` retrains the same shards in the same three processes with a plain loop: LoRA of rank 16 on every matrix, batches of 32, AdamW at 0.002, untuned. It took 436 s against the wave's 94.8 s, in one run: **0.22**.
Its mean weights had an average precision of 0.144 for hate and 0.992 for offense, against 0.445 and 0.997. So the accuracy is not equal but lower, and more epochs would only lower the ratio. A loop without dropout and with batches grouped
by length is twice as fast, which would give about 0.45.

## Predictions

The predictors' CPU time over that of one shard's folded model in a plain loop, on the same texts, with 6 shards. It includes HTTP and the rounds with the grantors. The first runs rotated over three predictors and counted the idle time of all.
The benchmark now sends to one.

| Requests | Three predictors, three runs | One predictor, one run |
|---|---|---|
| 32 texts each, one at a time | 1.12, 1.26, 1.21 | 1.19 |
| One text each, one at a time | 1.94, 2.08, 1.75 | 1.33 |
| One text each, from 32 callers, against batches of 32 | | 1.32 |

The machine's speed drifted by more than the effect, so the two now alternate in blocks of 256 texts. With the `subword` branch on both sides:

| Requests | 12 shards | 2 shards, two runs under a profiler |
|---|---|---|
| 32 texts each, one at a time | 1.11 | 1.18, 1.14 |
| One text each, one at a time | 1.54 | 1.16, 1.26 |
| One text each, from 32 callers, against batches of 32 | 1.17 | 1.13, 1.19 |

As a plug-in with one pass for each voter, it was 16 with 16 shards. The model now runs once at any shard count. In batches, the event loop takes 3 to 7% of the predictor's time, and the periodic probe 2 to 3%. The rest is in the model's own kernels:
the queue cuts work into batches of 30 ms, each of which ends with a partial chunk that still reads all 10.6 MB of matrices. Longer batches would gain about 2% and cost latency, so they were not tried.

A lone text of 2 ms is at the limit for scoring on the event loop. Where most ran in the scoring thread, as in an earlier run at 1.44 to 1.83, the loop took 0.6 ms for each and the thread 3.3 ms, against 2.2 ms in a plain loop.
The thread's wake-ups and the socket's write lead the profile after the kernels.

## Faults

The runs of 600, 2,400 and 6,000 records finished with no violation. Their waves with a killed node and worker took 10.2 s, 15.4 s and 30.6 s. None of their 1,184 predictions failed, and the slowest took 101 ms.
With the `subword` branch, so did the run of 22,000 records: 97 s with the faults, no failure in 1,530 predictions over 53 versions, and 125 ms at most.
The largest run, at 566bb256, had 70,000 records (`--adds-jigsaw --records 70000 --held-out 4000 --wave-size 1000 --repeats 0`). The build took 235 s, and the wave of 1,000 users with both faults 298 s. None of 2,673 predictions failed, and the slowest
took 88 ms. The digests equalled the pool's and a new cluster's, an audit matched, and batches of 1, 7 and 40 gave the same scores. The average precisions were 0.412 and 0.974, against 0.384 and 0.966 for `subword`.
The killed node's supervisor starts it again after a second.

With the PEFT example in place of `transformer`, at a load average of 176, a request of 50 texts got no answer within 30 s after the promotion, and the run ended there. The cause was not known then, and is probably [a bug of the SDK](../bugs/sdk-cancels-every-slow-attempt.md). On a single node at a lower load, such a request
took 1.0 to 1.2 s, with as much CPU time. A second run with the same arguments and 700 records, at a load that fell from 100 to 10, finished with no violation and no failure in 194 predictions. That does not explain the first.

The benchmark's test once failed with "the plug-in did not load within 120 s". Five other programs at nice 0 were using its four CPUs, where a slot at nice 19 gets a 68th of one. At equal priority, as in CI, and with compiled kernels, it passed.
