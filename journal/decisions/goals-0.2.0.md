# Goals of the second release, and their figures

[Performance](../../docs/performance.md) names the hardware. W is `benchmarks/wave_recovery.py`. The full-size runs are of c7d34bb, which only
restore and ensemble fixes follow. Other rows are from the commits that their entries name. The figures of 37dd66a are in
[its own entry](final-measurements.md); those not repeated here, such as the comparison with Triton and the scale-out of
predictions, were not measured again.

## The wave

Entries: [full size](full-scale-wave.md), [medium](release-comparison.md), [the job](job-data-path.md), [acknowledgments](individual-erasure-latency.md).

| Goal | Measured | Command | Verdict and cause |
|---|---|---|---|
| Full: 3 s | Worst of each run 4.1-5.8 s; later waves 3.2-4.6 s. 37dd66a: 12.3-14.7 s, one run | W `--profile full` | Missed. A job takes 185 ms of CPU for 75 ms of kernel. The slow first wave is not traced. |
| A machine killed: 7 s; the leader's: 9 s | 6.6 s; 8.9 and 8.9 s (9.4 s earlier) | The same | Met, with the history checks only |
| 48 machines: half the time | 2.6-5.1 s | The same | Missed: admission and the last sum do not shrink |
| Medium: 0.4 of Vowpal Wabbit | 1.4-1.9 s against 2.6-2.7 s. 37dd66a: 2.0-2.3 s; 008594a: 5.1-5.4 s | W `--profile medium` | Missed: a job takes 156 ms against a roofline of 111 |
| The first wave no slower | 1.4-1.9 s | The same | Missed: later waves take 1.4-1.5 s. Writeback is suspected |
| Single requests: the bulk time after the last | 2.4-2.7 s after the last request | W `--single-rate 10000` | Missed: running jobs finish first, and each erasure has its own status changes |
| 1,024 small shards: 1.5 s; 10 s; 0.5 GB | 2.7 s (2.1-10.4 s when busy); 7-12 s; 480 MiB | W `--profile many-shards` | Wave missed: the stores are saturated. One busy run of six failed the recall gate, at 88% |
| 100 machines: 1.5 s | 1.66, 1.46, 1.35 s | W `--profile full --scale 0.003` | Met in two waves of three |
| Quiet p99 at full: twice nginx's | 22-87 ms; nginx 21-46 ms | W; `prediction_load.py --baseline-urls` | Met in 7 periods of 9 |
| Wave p99: full 25 ms; medium 10 ms | 48-115 ms; 9-29 ms | W | Missed: predictors apply a version up to 34 ms apart; not isolated at full |
| Acknowledgment at full: 40 ms; 100 ms in a wave | 94-119 ms; 248-325 ms; 690-927 ms after the import | W | Missed: four durable writes, and each predictor fetches the fenced model |
| Purge at full: one in 3 s; a wave in 30 s | 0.6-2.7 s; 15-32 s | W | Met; met in 7 waves of 9 |
| Ingest to vote at full: 5 s | 4.9-5.1 s; 6.3-10 s across a wave | W | Missed: ingest jobs wait for the wave |
| Acknowledgment at medium: 4 commits | 5.1-5.9, at half size | W | Missed: four durable writes in a row, and HTTP |
| Import, export, audit, backup and restore no slower | Small: none slower. Medium, one pair: export, `audit --records` and backup 15-23% slower; one import of three took 79 s against 43-56 s | W; `experiments/compare_commands.py` | Not shown at medium, and not profiled |

## Real models

Entries: [workers](workers.md), [serving](plug-in-serving.md), [the neural wave](pytorch-example-wave.md), [subword](subword-model.md).

| Goal | Measured | Command | Verdict and cause |
|---|---|---|---|
| Slow wave with workers: 420 s; 75% voting; 1.15 times the work | 354 s; 81%; 1.06. `plan` said 326 s. One run | W `--profile slow`; `examples/autoscale_workers.py` | Met |
| A third of them killed: 900 s | 520 s. `plan` said 501 s. One run | The same | Met |
| Neural wave: 1.15 times a process pool | 76 and 86 s against 30-36 s | W `--profile neural` | Missed: the trainers got 16 of 32 cores. **The run failed its availability check.** |
| 40,000 a second under 20 ms: `network` on 4 cores, neural on 8, linear on 2 | p99 of 1.4-1.5, 2.0-2.5 and 1.0-1.3 ms | `plug_in_serving.py` | Met |
| One shared copy of the voters | 4.3 GB for 8 predictors | The same | Met |
| Jigsaw in 16 and 128 shards: within 0.02 and 0.05 of TF-IDF | 0.877 and 0.867 against 0.889 | `real_accuracy.py` | Met |
| Davidson in 16 shards: within 0.02 | 0.393 against 0.394 | The same | Met |
| One shard above TF-IDF and fastText | 0.748 against 0.757 and 0.740 | The same | Missed against TF-IDF |
| `subword`: 0.5 of Vowpal Wabbit; 0.5 of nginx | 0.63, one run; 0.73 | W `--model subword`; `peers/serving.py` | Missed, probably by 7.7 GB of checkpoints; met |
| Recall with 16 voters: 98% | 99.0% | `peers/process_pool.py --voter-counts 0 16` | Met |

## Failures, age and change

Entries: [failover](failover-backlog.md), [the quorum](quorum-changes.md), [overload](overload.md), [age](tombstone-runs.md), [builds](build-priority.md).

| Goal | Measured | Command | Verdict and cause |
|---|---|---|---|
| Failover with a full queue: 5 s | 2.6-3.0 s | `failover.py --failovers 6` | Met, once a standby has read the state |
| Power loss with one of five absent: 30 s | 9.2-11.3 s | `experiments/power_loss.py` | Met, also with a disk rolled back |
| Others' p99 beside an abusive client: 10 ms | 2.6-9.3 ms | `overload.py` | Met |
| The same beside `evaluate` | 7-36 ms, and once 238 ms with refusals | The same | Missed: half of a slow plug-in's capacity gives 9 ms or more by itself |
| Three times the capacity: 90% answered, acknowledgments unchanged | A plug-in: 42-87%, with acknowledgments nearly unchanged. A built-in model sends no 429, and acknowledgments take 200-550 ms. | The same | Missed: refusals share the model's core |
| Ten years old: within twice; 50 MB more | No slower; 6 MB | `old_cluster.py` | Met. A new node needs 254 s. |
| A second ensemble: in an import's time; promoted in 1 s; no failure | 85-102 s against 72-81 s; 40 ms; none | `ensemble_build.py --profile medium` | The build is missed: it yields to the load, and the import had none |
| A wave during a build: 1.2 times | 1.11 and 1.46 | The same | Missed in one run of two |
