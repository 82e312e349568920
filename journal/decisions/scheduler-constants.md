# The scheduler's constants

## Problem

[One scheduler](one-scheduler.md) had 20 named constants for jobs and 5 for fences, and the work on waves made that 28. The target is 20. Several were tuned for a scheduler that has changed since, and
nobody knew whether their rules still gained anything.

## Method

[`scheduler_constants.py`](../experiments/scheduler_constants.py) changes one rule at a time in the simulation of `expunge plan`: 128 shards, 16 slots, 10,000 ids in 500 requests, and 3,000 individual erasures a day. Each figure is
the mean of three seeds. Simulated time does not depend on the machine, so no run was repeated. [`scheduler_constants_model.py`](../experiments/scheduler_constants_model.py) does the same in the model of the leader, which has
latencies and a predictor. **No change was timed on a real cluster by itself.** The first figures were absurd, because of [a bug in the simulated trainers](../bugs/plan-cancelled-jobs-delay-a-pipeline.md).

## Removed

| Constant | Now | By itself |
|---|---|---|
| `WAVE_RESTART_SHARE`, 1/3 | A wave restarts a job for one retrain, like an individual erasure | A uniform wave that arrives within one retrain recovers 7 to 8% sooner, and adjacent ids over two retrains 15%. Up to three times as many jobs are cancelled. **New accounts took 241 s instead of 228** |
| `RESTART_DELAY_SHARE`, 1/128 | A long job waits `BURST_GAP_SECONDS` for the wave's next request, and a short one not at all | Recovery within 0.6%. Adjacent ids cancel 47 jobs instead of 28 with retrains of 253 s, and 20 instead of 69 with 30 s. Without any delay it is 272 and 168, so the rule stays. The first version also delayed a single list that had cancelled an ingest job, which a test of the purge showed. These scenarios have no ingest |
| `MIN_FENCE_GAIN_SECONDS`, 2 | `MAX_SHORT_JOB_SECONDS`, 5: what is cheap to wait for | A wave of 6 s keeps 100% of the vote instead of 87%, and its mean acknowledgment takes 5.25 s instead of 5.21. With no such rule, a wave of 2 s has 84%, so it stays |
| `MAX_FENCE_DELAY_SECONDS`, 10 | Two short jobs: the running one and the erasure's own | The same value. The hold of retrains during an admission now calls the same function |
| `MIN_VERSION_INTERVAL_SECONDS`, 0.1 | The dispatcher's interval of 0.05 s, plus the 1 ms for each node | Median acknowledgment at 100 erasures a second, one run of the model each: 0.39 s against 0.46 on 3 nodes, 0.17 against 0.18 on 48, and 0.22 against 0.21 on 200. The p99 was worse in all three: 1.28 against 0.95, 0.46 against 0.32 and 0.43 against 0.38 s. On 48 nodes the interval hardly differs, so that much is noise |
| `MAX_PIPELINED_RECORDS`, 5,000 | `is_bound_by_reads`, which decides the same question. For such a job it allows 20,000 | Retrains of 0.03 s recover in 0.97 s with the full pipeline, and in 0.97 to 1.02 s without |
| `MIN_JOB_TIMEOUT_SECONDS`, 300 | `MAX_DELAY_SECONDS`: the longest wait where ending it would repeat work | The same value |
| `MAX_BUILD_PURGE_DELAY_SECONDS`, 120 | The same constant. A build is a bulk import by copy jobs, and both waits avoid repeated work | Not measured. **A build of over two minutes can defer a purge for five**, as a wave already could. [The medium build](build-priority.md) takes 51 to 91 s |

All together:

| Wave | Retrain; arrival | Recovery: before | After | Mean acknowledgment: before | After | Mean vote: before | After |
|---|---|---|---|---|---|---|---|
| Uniform | 0.1; 0.5 s | 1.98 s | 1.98 s | 1.72 s | 1.71 s | 100% | 100% |
| Uniform | 0.5; 1 s | 6.18 s | 6.18 s | 5.21 s | 5.19 s | 87% | 100% |
| Uniform | 3; 2 s | 29.1 s | 27.0 s | 24.0 s | 21.8 s | 86% | 84% |
| Uniform | 3; 10 s | 37.5 s | 36.9 s | 25.7 s | 24.8 s | 90% | 90% |
| Uniform | 30; 20 s | 281 s | 261 s | 230 s | 209 s | 85% | 84% |
| Uniform | 253; 150 s | 2,362 s | 2,172 s | 801 s | 769 s | 64% | 67% |
| New accounts | 253; 60 s | 228 s | **241 s** | 84 s | 85 s | 88% | 89% |
| Adjacent, `id_block` | 253; 60 s | 314 s | 314 s | 0.11 s | 0.11 s | 96% | 96% |
| Adjacent, `id_block` | 30; 60 s | 112 s | 96 s | 31 s | 16 s | 99% | 99% |
| 60 erasures a second | 0.1 s | | | 0.125 s | 0.101 s | 96.8% | 97.0% |
| 20 erasures a second | 2 s | | | 3.15 s | 3.15 s | 94.3% | 95.2% |

New accounts on the default 1,024 shards and 64 slots took the same time, within 3 s, in seven of eight seeds, and 320 s instead of 263 in one. The probable cause is a restart of a long job for an old account, which was not traced.

## Tried, and kept

| Constant | Tried | Result |
|---|---|---|
| `MAX_EXAMINED_SHARDS` | No limit | **Wrong guess** that it gained nothing, because a wave's admission examines every shard anyway, in 105 to 125 ms. On 4,096 shards it added an iteration of 74 to 91 ms in all three runs, at the wave's end, where the report waits for it |
| `CRASH_RETRY_SECONDS` | `MAX_YIELD_SECONDS` | A crashing ensemble ended three trainers where its test allows two |
| `MAX_FENCE_DELAY_SECONDS` | `MAX_YIELD_SECONDS` | No loss in these scenarios, but an erasure behind a hung job would wait 5 s longer |

## The 20

| For | Constants |
|---|---|
| Fences | `MAX_DEADLINE_MARGIN_SECONDS`, `COUNTDOWN_MARGIN_SHARE`, `INDIVIDUAL_RESERVE_SHARE`, `STEADY_VOTING_SHARE` |
| Versions | `VERSION_INTERVAL_SECONDS_PER_NODE` |
| Waiting | `MAX_YIELD_SECONDS`, `MAX_DELAY_SECONDS`, `BURST_GAP_SECONDS`, `CRASH_RETRY_SECONDS` |
| Costs | `JOB_OVERHEAD_SECONDS`, `DISPATCH_SECONDS`, `MAX_SHORT_JOB_SECONDS`, `REMOTE_READ_SECONDS_PER_RECORD`, `SLACK_FACTOR` |
| Live ingest | `INGEST_JOBS_PER_SECOND`, `MAX_INGEST_JOBS_PER_SECOND`, `MIN_INGEST_INTERVAL_SECONDS`, `SUMMED_INGEST_INTERVAL_SECONDS` |
| An iteration | `RECONCILE_INTERVAL_SECONDS`, `MAX_EXAMINED_SHARDS` |

This counts what the 28 counted: `scheduler.py`, `dispatcher.py` and `job_classes.py`. It does not include each class's rank, weight and due time, the constants of `publication.py`, the one of `adoption.py`, or the limits on failures in `shards.py`.
[Scheduling a wave](scheduling.md) and [steady erasures](steady-erasures.md) have the measurements behind most values.

## Tests that changed

The simulation has its seeds and its scaled delay of 3 s for a build, which it now sets through a function. Its job timeout follows its scaled `MAX_DELAY_SECONDS` of 80 s. That must stay above the 74 s of a run, or it could rescue a stuck job. Three scripted tests of the restart window have retrains of 10 s instead of 30, which keeps
their window and all their assertions. An independent review found them as strict.
