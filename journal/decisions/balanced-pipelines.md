# Pipelines that end together

## Problem

In the [second traced run](large-time-breakdown.md#the-second-traced-run), a slot had no job left for 12% of a uniform wave. The last machines had lost half of their CPU time to their hosts, and ended with jobs that they had received 2 s before.
A trainer held up to eight jobs whatever its speed, and a job could not leave it. The leader took a job's wait as the kernel's time of those before it, which is a fifth of the real one. So it found queued jobs late, and repeated 5 to 9% of all.

**Limit.** With a perfect balance, the last job ends one job after the sum of all jobs divided by the sum of the trainers' speeds. In the first row below that is 0.55 s until the first result, and 3.5 s more.

## The rules

1. The leader measures the time between two results of a trainer, as a mean for each node, and the duration of an unqueued job. Their difference is the latency that a pipeline must hide.
2. A trainer's queue lasts 2.5 times that latency. It gets no job that it would finish more than one mean job after the wave's expected end. This replaces four rules, of which one was for 256 slots or more.
3. Every 50 ms, the queued jobs of the trainers that would end late move to those that would finish them sooner, also within a node. A job moves only if it would still wait for 1.5 times the latency.
4. A job's time counts from when it is its trainer's first. So a queued job is never repeated, and does not make its node count as slow.

## In the model

[`leader_model.py`](../experiments/leader_model.py) with `--shards 4096 --nodes 48 --slots 384 --job 0.15 --compute 0.3 --slices 1 --latency 0.1 --spread 0.17 --slow-nodes 6 --noise 0.3 --contention 0.4 --hop 0.05 --commit 0.04
--commit-rate 10e6 --cpu 1 --wave 500000 --records 15000 --erasures 3.5 --sum-base 0.3 --sum-change 0.0005 --delta 0.1 --wave-at 4.2`, and variants. The leader's CPU time was replaced by a fixed cost for each event, job and model. Means of 12 seeds.

| Before; after | 99% of the jobs, s | **The last job, s** | Its range | Work over that of one job a shard |
|---|---|---|---|---|
| As above | 4.51; 4.30 | **5.38; 4.82** | 5.19-5.82; 4.62-5.11 | 1.05; 1.01 |
| Jobs of half the length | 2.61; 2.46 | **3.10; 2.78** | 2.95-3.23; 2.59-3.12 | 1.05; 1.01 |
| And a slower leader, with commits of 90 ms | 3.01; 2.90 | **3.68; 3.28** | 3.39-4.01; 3.14-3.54 | 1.07; 1.01 |
| New accounts | 1.71; 1.64 | 2.03; 1.90 | 1.90-2.37; 1.76-2.00 | 1.03; 1.03 |
| Equal machines | 2.24; 2.27 | 2.45; 2.49, **no gain** | 2.37-2.56; 2.43-2.65 | 1.01; 1.01 |
| The shape of `production` | 2.26; 2.20 | 2.46; 2.36 | 2.23-2.62; 2.18-2.55 | 1.03; 1.02 |
| That of `medium` | 0.82; 0.82 | 0.85; 0.85, **no gain** | 0.83-0.88; 0.79-0.93 | 1.01; 1.02 |

| Tried, in drafts, with 8 or 12 seeds | Last job: the first row; jobs of half the length; new accounts, s | Why not |
|---|---|---|
| Move any job but a trainer's first | 4.80; 2.92; **2.33** | The leader's view is a round trip old, so it moved jobs that had already ended. |
| Move a job that would wait for the latency, and not 1.5 times that | 4.73; 2.79; 2.19, against 4.83; 2.79; 2.09 | Short jobs were computed twice. |
| Also repeat a slow node's running job on an idle trainer | 4.78; 2.79; 2.09, against the same | No gain. A new attempt needs the latency and a whole job, which is about what the slow one has left. |
| A late first job also lengthens the estimates of those behind it | 4.83; 2.79; 2.09, against 4.75; 2.75; 1.97 | It doubled the moves. |
| A node's first results count towards its speed | 4.83; 2.79; 2.09, against 4.78; 2.79; 1.99 | They are mostly latency. |
| A queue of 1.3 or 3 times the latency | 4.79; 2.75; 2.20, and 4.72; 2.79; 2.06 | The optimum is flat. |

A difference under 0.1 s in that table is noise. **Wrong guess:** that moving a job costs its source nothing. Its slot became free, and took the next waiting job, so the slot now stays occupied.

Not built: agents that move jobs between their trainers. An attempt belongs to one trainer for its timeout, its adoption and its object keys, and the leader's moves cover a node's own trainers too.

## In the fleet

`benchmarks/fleet.py --profile large --slots-per-node 8 --quorum-cpus 3 --idle-seconds 0 --tokenless-seconds 0 --steady-seconds 7 --status-rate 0.5`, alternately on 32 idle cores, with the three rows at once. "After" also has
[the shorter messages](job-messages.md) and the next section's change. All three rows of the first run of "before" were slow, in their admission too. No run failed a check.

| Before; after | From the admission to the last job, s | Recovery, s | Jobs for a shard |
|---|---|---|---|
| `--job-seconds 0.25 --slow-nodes 6` | 3.86, 3.53, 3.36; **3.29, 3.11, 3.12** | 4.87, 3.96, 3.85; 3.85, 3.75, 3.89 | 1.03-1.05; 1.01 |
| `--job-seconds 0.25` | 3.04, 2.79, 2.77; 3.04, 2.76, 2.86 | 4.30, 3.37, 3.45; 3.82, 3.43, 3.46 | 1.01-1.02; 1.01 |
| `--job-seconds 0.05 --slow-nodes 6` | 1.32, 1.04, 1.03; 1.17, 1.02, 1.26 | 3.06, 1.87, 1.99; 2.15, 1.90, 2.09 | 1.01-1.02; 1.02-1.03 |

Only the first row gains, and its recovery gains less than its last job: with a short tail, more models are left for the last version. The leader's CPU time did not change.

## With real trainers

These clusters are small and their nodes equal, so they can only show a loss. Both were run alternately.

| Before; after | Recovery, s | A prediction's p99 in the wave, ms |
|---|---|---|
| `wave_recovery.py --profile medium --scale 0.03 --wave-size 15000` on 32 idle cores: new accounts | 0.55, 0.48, 0.50; 0.54, 0.53, 0.53 | 5, 4, 3; 2, 14, 8 |
| Its uniform wave | 0.86, 0.87; 0.85, 0.84, 0.89 | 12, 17; **33, 39, 72** |
| `RATE=2000` and `wave_priorities.py` on four CPUs, ten uniform waves each | 2.27-2.96; 2.04-2.77 | 9-30; 10-21 |

The higher p99 of the second row is not explained, and the third does not repeat it. A timeout ended the runs of the first two rows before their audits, and one before its uniform wave.

## The first jobs

The iteration that admits a wave queued all 4,096 shards before it started a job, and no job is sent before it ends. It now queues 1,024, and the next iteration the rest, while the first jobs run. In the model, the dispatcher's CPU time in that
iteration fell from 102 ms to 44 and 45, and that of the first three together from 248 ms to 175 and 197. With fewer shards, more of the first 512 jobs would find none at their home.

## Smaller changes

| Change | Gain by itself |
|---|---|
| In a wave, a shard's next ingest job follows its last job by the whole interval, and not at its next phase after 1.5 s | In the model, 460 fewer jobs in the wave, which are 10% of all, and 5% of the leader's time. Its ingest jobs need no core, so the wave is as long. On real machines they are about 3% of the jobs' CPU time, by calculation. |
| The search for late jobs skips the queued ones | Its two callers were 4.4% of the leader's samples in the fleet's wave. The dispatcher's CPU time in the model's wave fell from 458 to 410 ms, in one run each. |
| A move of a job that trains few slices counts 0.3 s for its remote checkpoint | With new accounts the model moves half as many jobs, and its last job ends at 1.92 s, against 1.90. It has no such cost, so it cannot show the gain. |

## The leader's wait for a core

The leader's thread is runnable for a fifth of a wave, although the trainers have niceness 19. A test with busy loops on four CPUs showed the same: 0.25 of the time beside four trainers, and 0.01 beside none. **Nothing was changed.**

| Option | Runnable in that test | Why not |
|---|---|---|
| A short time slice for the leader; a long or a short one for the trainers | 0.33; 0.26; 0.23 | No gain. |
| Trainers under `SCHED_BATCH` | 0.17 | Five real waves each, with `RATE=2000` and [`wave_priorities.py nice trainer_batch`](../experiments/wave_priorities.py) on four CPUs: the controllers were runnable for 1.03 to 1.42 times their CPU time, against 1.17 to 1.40. The recovery was 2.56 to 3.13 s, against 2.48 to 3.17. |
| Trainers under `SCHED_IDLE` | 0.01 | It makes a wave [1.7 times as long](predictor-tail-latency.md), and a process cannot leave it without a privilege, so it cannot follow the leadership. |
| Half of the trainers on the leader's machine, or none | 0.15; 0.01 | Not built. It costs up to 2% of the slots. With new accounts, that machine's 85 shards would send up to 4 MB of checkpoints each over the leader's link. |

## Costs, and what stands in the way

- A move costs the leader a second job and one shard record in a commit. A wave on unequal machines moves 7 to 12% of its jobs.
- A moved job of new accounts may need its shard's last checkpoint from another node.
- The last percent of the jobs still takes 0.3 to 0.5 s, which is one job on a slow node. Only shorter jobs can change that.
