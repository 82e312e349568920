# A wave with the PyTorch example

## Problem

The target is 1.15 times the same training in a plain process pool that has all 32 CPUs. The cluster shares those CPUs with 40,000
predictions a second, their load generator, live ingest and individual erasures.

## Measurements

With `PYTHONPATH=examples/pytorch_model`, on an idle 32-CPU machine:

| Command, in `benchmarks/` | Result |
|---|---|
| `peers/process_pool.py --profile neural` | 35.1 and 36.3 s before the first run below, and 30.4 s after the second |
| The same with `--voter-counts 0 16` | Recall 0.500 with 16 voters and 0.505 with all: 99.0%, against a target of 98% |
| `wave_recovery.py --profile neural --shapes uniform` | **Missed:** 86 s, 2.4 times the pool. The import took 108 s, and the disk peaked at 54 GB. A time limit stopped the run during its checks. |
| The same, run to its end (399 s) | **Missed:** 76 s, 2.5 times the pool; purged after 98 s. **The run failed the availability check**, so it does not count. |

In the second run the audit of all 128 shards matched bit for bit (31 s), the scores equalled those of independent training, and recall
stayed at 96% or more. But 420,456 predictions got 503 during the wave, in 12 of its seconds. That is nearly the whole load of those seconds.

The cause is not known, because the logs were not kept (`--log-directory` keeps them). The hypothesis is that every lease lapsed while etcd
waited for the disk, which all nodes share and to which the wave writes 21 GB of checkpoints. The evidence is only that I/O wait peaked at
7 CPUs in one 20 s sample near the wave's end, from 1 or 2 before. A run with etcd on another disk would test it.

## Where the time goes

In the second wave all 32 slots were busy, but the trainers got only 15.7 cores and the predictors 6.2. That is 1,200 CPU-seconds of
training against the pool's 970 to 1,160, so little work is repeated. Before the wave, live ingest and individual erasures alone kept 17.6
trainer cores busy. The following ran once each, on a busy machine.

| Part | Experiment | Factor |
|---|---|---|
| Checkpoint deltas and hashing | `experiments/job_cost.py --model torch_model:TorchModel`: a wave job took 3.9 s of CPU, and the training alone 4.8 s | Below the noise |
| Serving on the same CPUs | An eighth of the shards and of each rate, one node on 4 CPUs: 20.7 s, in which the trainers got 2.7 cores, or 3.5 s for each shard. Every check and the audit passed. | Up to 1.5; other jobs shared those CPUs |
| Scheduling | `logistic` paced at the pool's 8.6 s for each of 128 shards, on 32 slots, with three individual erasures a second: 40.5 s against 34.6 s | 1.17 |

These explain about 62 s. The paced run had only 2,300 records in a shard, and failed the recall check at the fixed threshold with 85%.

## Not tried

- Fewer progress commits for a large state. Every 2 s a job waits for three synchronous copies of 4.7 MB.
- A limit in bytes on ingest jobs. Forty a second would write 500 MB of models a second.

## Changes

Neither was timed by itself.

- A shard has 163 MB of checkpoints. With all cores busy its slices take about 0.25 s, from which each checkpoint was written three times
  with fsync. That threshold is now multiplied by the number of whole 1.5 MB in the state, so it is 0.75 s for this model.
- One predictor of a machine now reads and copies each 4 MiB model, where all eight did (`plug-in-serving.md`).
