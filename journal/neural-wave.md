# A wave with the PyTorch example

## Problem

The target is 1.15 times the same training in a plain process pool that has all 32 CPUs. The cluster shares those CPUs with 40,000
predictions a second, their load generator, live ingest and individual erasures.

## Measurements

With `PYTHONPATH=examples/pytorch_model`, on an idle 32-CPU machine:

| Command, in `benchmarks/` | Result |
|---|---|
| `peers/process_pool.py --profile neural` | 35.1 and 36.3 s |
| The same with `--voter-counts 0 16` | Recall 0.500 with 16 voters and 0.505 with all: 99.0%, against a target of 98% |
| `wave_recovery.py --profile neural --shapes uniform` | **Missed:** 86 s, 2.4 times the pool. The import took 108 s, and the disk peaked at 54 GB. A time limit stopped the run during its checks. |

## Where the time goes

These ran once each, on a busy machine.

| Part | Experiment | Factor |
|---|---|---|
| Checkpoint deltas and hashing | `experiments/job_cost.py --model torch_model:TorchModel`: a wave job took 3.9 s of CPU, and the training alone 4.8 s | Below the noise |
| Serving on the same CPUs | An eighth of the shards and of each rate, one node on 4 CPUs: 20.7 s, in which the trainers got 2.7 cores, or 3.5 s for each shard. Every check and the audit passed. | Up to 1.5; other jobs shared those CPUs |
| Scheduling | `logistic` paced at the pool's 8.6 s for each of 128 shards, on 32 slots, with three individual erasures a second: 40.5 s against 34.6 s | 1.17 |

These explain about 62 s. The paced run had only 2,300 records in a shard, and failed the recall check at the fixed threshold with 85%.

## Changes

Neither was timed by itself.

- A shard has 163 MB of checkpoints. With all cores busy its slices take about 0.25 s, from which each checkpoint was written three times
  with fsync. That threshold is now multiplied by the number of whole 1.5 MB in the state, so it is 0.75 s for this model.
- One predictor of a machine now reads and copies each 4 MiB model, where all eight did (`plug-in-serving.md`).
