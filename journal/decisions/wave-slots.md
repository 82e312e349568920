# What a wave's slots wait for

## Problem

At [`large`](large-runs.md) a wave's last job ended 4.5 to 6 s after its first request, and the slots waited for about half of that time.

**Roofline.** A job has 122 ms of CPU. Predictions, stores, the network and the hosts leave the trainers about 4.5 of a machine's 8 cores, so its 85 jobs take 2.3 s. The admission moves 36 MB over the
leader's link and needs two commits, which is about 0.5 s. The last job could end at 2.8 s.

## The measurement

The sixth run, at 9bb8d382, had none of the changes below. Its uniform wave, until 90% of the machines had finished at 5.81 s:

| A slot | Share | |
|---|---|---|
| **Has reported its jobs, and waits for the leader** | **27%** | A report took 632 ms on average, and an assignment 183 ms to arrive |
| Computes | 22% | |
| Has no job yet | 16% | The first arrived at 0.92 s, after two or three ledger entries in turn |
| Is runnable | 14% | Although a third of the cores' time was idle: the jobs arrived in bursts |
| Has no job left | 10% | |
| Waits for writes; for tombstones; for other nodes' data | 4%; 3%; 0% | Disks were 13% busy, and a machine sent 14 MB/s |

**Wrong guesses:** fsyncs on the capped disks, remote reads, the GIL between pipelined jobs, and the 100 batches of a job, which cost 3 ms.

The leader applies no request during a commit. An iteration with its commit took 60 to 170 ms, and three that published a group of models took 370 to 860 ms. Between a job's end and the next job were three and a half of those cycles:

1. The agent sent its next reports only after the reply to the last, which follows a commit. By then the next commit had begun. The results therefore arrived in every second iteration: 232, 77, 266, 85, 290, 84.
2. The agent's next poll arrived during that commit too, and was examined only after another.
3. A trainer held three or four jobs, which last 0.6 to 0.8 s.

The machines also differed. Without its waits, a job took 156 to 468 ms in the adjacent wave, as the mean of a machine, and eight machines took over 330 ms.

## Changes

**The leader's cycle.** `benchmarks/fleet.py --profile large --slots-per-node 8 --job-seconds 0.2 --idle-seconds 0 --tokenless-seconds 0 --steady-seconds 4 --status-rate 1` at 275f9181, with a sleep of 50 ms before each
write to etcd. The variants ran at the same time, each on five cores of an otherwise idle machine, six times. The stand-ins are equally fast, and have no TLS and no limit on their links.

| Mean (range), s | From the admission to the last job's end | Recovery |
|---|---|---|
| None of the three | 3.20 (3.14-3.25) | 4.45 (4.14-4.69) |
| Only: a report waits for an unanswered call for 1 ms a node at most | 3.06 (2.91-3.17) | 4.38 (4.15-4.78) |
| Only: a poll of known trainers is answered by the commit during which it arrives | 3.17 (3.01-3.31), **no gain by itself** | 4.51 (4.18-4.94) |
| Only: from 256 slots, a trainer holds its share of the queue and four jobs more, up to eight | 2.80 (2.69-2.91) | 4.22 (3.91-4.87) |
| **All three** | **2.67 (2.49-2.98)** | **4.04 (3.67-4.55)** |

All three were faster than none in each of the six runs. The leader used 0.62 of a core in place of 0.58. With all three and the controller killed a second into the wave, the recovery took 5.3 to 7.4 s, with at most
1.03 jobs a shard. No run failed a check.

Unequal machines are in [the model](../experiments/leader_model.py) only: `--shards 4096 --nodes 48 --slots 384 --job 0.1 --compute 0.19 --slices 1 --latency 0.1 --spread 0.17 --hop 0.05 --commit 0.06 --commit-rate 10e6 --cpu 1.8
--wave 500000 --records 15000 --erasures 3.5 --sum-base 0.3 --sum-change 0.0005 --delta 0.1`, with 15 seeds.

| 90% of the jobs; the last, s | Earlier pipelines | **Deep pipelines** | And idle trainers repeat queued jobs |
|---|---|---|---|
| As above | 3.14; 3.96 | 2.82; 3.56 | 2.82; 3.46 |
| Eight machines at half speed | 3.31; 4.32 | 2.99; 4.13 | 3.04; 4.13 |
| And commits of 90 ms, a slower leader and jobs of 0.22 s | 4.00; 5.13 | 3.65; **5.13** | 3.64; 4.98 |
| New accounts, with eight slow machines | 1.91; 2.46 | 1.79; 2.26 | 1.82; 2.26 |

So slow machines take back part or all of the gain for the last job. Deep pipelines also cost speculative attempts, 230 to 390 in a full wave against 20 to 40, because the leader underestimates a job's wait behind the others.
The last column gains at most 0.15 s, and is not in the code. It is [`queued_job_repetition.diff`](../experiments/queued_job_repetition.diff).

**The start.** The same model with a leader like that of the fifth run, ten lists of 50,000 ids, and two series of five seeds on a busy machine:

| Mean s | Half of the jobs | 90% | The last |
|---|---|---|---|
| Neither | 2.19; 2.17 | 3.50; 3.50 | 4.01; 4.04 |
| Only: an entry takes 500,000 ids, and no list beyond them, so a wave has two entries and not three | 2.14; 2.17 | 3.52; 3.53 | 4.11; 4.22 |
| Only: the first iteration starts 512 jobs and not 1,550, and each further one twice as many | 2.10; 2.07 | 3.27; 3.28 | 3.97; 4.11 |
| Both | 2.03; 2.05 | 3.26; 3.28 | 3.93; 3.88 |

The larger entry shows no gain by itself there. It stays because the third entry took 0.18 and 0.23 s in two real waves. The largest possible entry is smaller than before, when a list could exceed the limit of 400,000.

**Sweep rounds.** With stand-ins, views were 50 of the 140 MB that the leader sent in a wave, and 34 MB of them competed with its last version. Each also makes every store read manifests and delete files. From nine nodes on,
a wave now gets four views a second in place of 16, and a round every 10 s at least. The purge of an individual erasure waits that much longer in a wave. **This was not timed.**

## Tried and not kept

These are from [the model](../experiments/leader_model.py), with five or ten seeds on a busy machine. Its figures follow the leader's real CPU time, so a difference under 0.15 s is noise.

| Option | Last job, s | Why not |
|---|---|---|
| Deep pipelines, filled in one iteration | 3.8 to 4.4, against 3.6 to 3.8 | That iteration delayed every first job by 0.3 s. They need the ramp. |
| No group of models while retrains wait | 3.3 to 3.5, against 3.6 to 3.8 | The recovery rose from 5.3 to 6.2 s, because all publication followed the last job. |
| Three jobs for a starved trainer until the queue is empty, in every cluster | `large` 3.50 against 3.62; `medium` **1.18 against 1.12** | A small cluster's leader is quick, and its last round was out of balance. |
| Deeper pipelines at 128 slots | 2.86 to 2.94, against 2.95 | No gain at `production`. |
| Queue the first entry's shards after its commit, so that the next entry starts sooner | No change | The queue of ingest jobs examined the same shards in that iteration. The next one would block the same thread while it sends the entry. |

Not built:

| Option | Estimate |
|---|---|
| A ledger node indexes a large entry when it is written, and not for the first job | 65 to 90 ms of CPU for 450,000 ids. A restore would fill the cache. |
| No jobs on the leader's machine | Its controller ran for 0.60 of a core, and was runnable for another 0.20. No model here has that effect. |
| Send a large entry to a majority first | Up to half of 0.2 to 0.3 s, but the append would wait for the slowest of three fixed nodes. |
| A node gets each batch's reference once | Jobs are 20 of the 140 MB that the leader sent in a wave with stand-ins. |

## What stands in the way

- **The admission, 0.9 s.** An entry can be written only after its parent's commit. The first iteration takes 100 to 120 ms to queue 4,096 shards, and a large append 0.2 to 0.3 s.
- **The trainers' CPU time, 2.3 s.** The kernel is 51 of a job's 122 ms, and reading and matching the segments 52 ms. [That was tuned](job-roofline.md), and has no large step left.
- **The leader's one commit at a time.** A group of 1,200 models stops all dispatching for 0.4 to 0.9 s, and a slow machine's last jobs are repeated only after it. Deep pipelines hide such a commit in the middle of a wave, but not at its end.
  Trainers would have to take jobs from each other without the leader, or the results would have to leave the control log.
