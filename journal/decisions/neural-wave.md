# A transformer in a cluster: the wave and the prediction

`benchmarks/neural_wave.py` builds `transformer` with two labels beside `subword` on Davidson's tweets, and promotes it. It times waves against the same training in a process pool, and then kills the leader's node and a worker
in a wave. It checks every prediction, and compares the digests with the pool's and with a new cluster's. Both targets, 1.1 each, are **missed**.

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

## Predictions

The predictors' CPU time over that of one shard's folded model in a plain loop, on the same texts, with 6 shards. It includes HTTP and the rounds with the grantors. The first runs rotated over three predictors and counted the idle time of all.
The benchmark now sends to one.

| Requests | Three predictors, three runs | One predictor, one run |
|---|---|---|
| 32 texts each, one at a time | 1.12, 1.26, 1.21 | 1.19 |
| One text each, one at a time | 1.94, 2.08, 1.75 | 1.33 |
| One text each, from 32 callers, against batches of 32 | | 1.32 |

As a plug-in with one pass for each voter, it was 16 with 16 shards. The model now runs once at any shard count. A single request adds about 0.9 ms, which was not profiled: the candidates are its round with the grantors,
the hand-over to the scoring thread, and cold caches.

## Faults

The runs of 600, 2,400 and 6,000 records finished with no violation. Their waves with a killed node and worker took 10.2 s, 15.4 s and 30.6 s. None of their 1,184 predictions failed, and the slowest took 101 ms.
The killed node's supervisor starts it again after a second.

With the PEFT example in place of `transformer`, at a load average of 176, a request of 50 texts got no answer within 30 s after the promotion, and the run ended there. The cause is not known. On a single node at a lower load, such a request
took 1.0 to 1.2 s, with as much CPU time. A second run with the same arguments and 700 records, at a load that fell from 100 to 10, finished with no violation and no failure in 194 predictions. That does not explain the first.
