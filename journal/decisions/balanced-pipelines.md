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

## The first jobs

The iteration that admits a wave queued all 4,096 shards before it started a job, and no job is sent before it ends. It now queues 1,024, and the next iteration the rest, while the first jobs run. In the model, the dispatcher's CPU time in that
iteration fell from 102 ms to 44 and 45, and that of the first three together from 248 ms to 175 and 197. With fewer shards, more of the first 512 jobs would find none at their home.

## Costs, and what stands in the way

- A move costs the leader a second job and one shard record in a commit. A wave on unequal machines moves 7 to 12% of its jobs.
- A moved job of new accounts may need its shard's last checkpoint from another node.
- The last percent of the jobs still takes 0.3 to 0.5 s, which is one job on a slow node. Only shorter jobs can change that.
