# Steady erasures are not a wave

## Problem

Any erasure that was not individual started a wave, and above 16 ids a second none is individual. The cluster was then in a permanent wave. At 100 a
second on 32 shards, purges waited for a timer of 300 s (median 133 s, maximum 311 s). On 1,024 shards with six slots, 19% of the vote was out
throughout, to acknowledge 3 s sooner. The target at the medium size is a purge p99 of 30 s, with 97% of the shards voting.

## Roofline

- **The vote.** A fenced shard is out for its job and its publication, about 0.35 s. Fencing 100 erasures a second keeps 35 shards out: 27% of 128, and
  0.9% of 4,096. So 128 shards must acknowledge nearly all erasures by swapping in the clean model, and 4,096 can fence all of them.
- **The purge.** A rewrite costs the same for one user as for 50, about 0.6 s. One for each erasure would need 60 slots. One for each shard in 15 s
  needs 5, and purges within 16 s.

## Options

| Option | Verdict |
|---|---|
| A wave is only a backlog above the slots | Not built. The last round of a real wave has no backlog, and rewrites would slow it. A list of 20 ids would lose its immediate fence. |
| Never fence a steady erasure | Not built. At 4,096 shards an acknowledgment would take a job and a publication, where the vote can afford a fence. |
| A budget of shard-seconds out of the vote | Not built. Its period depends on the job's length, and a slow model's wave rightly uses the whole margin for minutes. |
| Lower the rewrite's delay from 300 s to 15 s everywhere | Not built. All shards become due together, at the rank that has no limit. |
| **Erasures that have kept arriving for 5 s are steady. They get a floor of 97.5%, and each shard a phase for its rewrite. Among them only a backlog is a wave.** | Chosen. |

[The manual](../../docs/internals/waves.md) has the rules. They apply only to short jobs, so `expunge plan` gives slow models the same figures as before.

## In the model

[The model](../experiments/leader_model.py) runs the real leader with jobs of 0.1 to 0.25 s and rewrites of 0.6 s, at 100 erasures a second. One run each:

| | 128 shards, 24 slots, 66 s: before | After | 4,096 shards, 1,600 slots, 26 s: before | After |
|---|---|---|---|---|
| Mean share voting, with the first 5 s | 91.0% | 97.6% | 98.2% | 99.3% |
| Purge, p99 | 22 rewrites for 6,700 retrains | 15.8 s | 17 rewrites | 16.2 s |
| Acknowledgment, p50; p99 | 0.19; 0.56 s | **0.28**; 0.57 s | 0.11; 1.15 s | **0.17**; 0.30 s |
| Sums a second | 39 | 20 | 38 | 15 |

The cost is the median acknowledgment. At 128 shards most wait for their retrain, and at 4,096 for the next group of fences.

## On a cluster

`benchmarks/steady_erasures.py --profile medium --scale 0.025 --shards 32 --nodes 3 --slots-per-node 2 --rate 1000 --connections 128 --ingest-rate 1250 --seconds 330` at ca32d315, once, on four CPUs of a machine with
a load of over 100. Every check passed. The trainers were starved (a retrain took 2.3 s in place of 0.15 s), so this is a permanent backlog, and no comparison with the figures under Problem.

| Mean share voting | Purge, p50; p99 | Acknowledgment, p50; p99 | Rewrites |
|---|---|---|---|
| 99.6% | 79; 183 s | 6.0; 14 s | 62 |

An eighth of six slots is one rewrite at a time, so a cycle of the 32 shards took about 170 s. A second run, with 64 small shards, 12 slots and 40 skewed erasures a second at a load of 200, had a purge p99 of 48 s and half of the expected rewrites.

**Two parts of the first design were wrong.** A backlog halved the rewrites' limit, to protect a long wave of single requests. And near the capacity a backlog comes and goes, and each return after 2 s stopped the
rewrites for 15 s again. The limit now stays a quarter, and waves within 15 s count as one. Purge p99 in the model, with 128 shards and rewrites of 0.3 s:

| Slots | First design | With the full limit | And with merged waves |
|---|---|---|---|
| 18 | 17 s | 17 s | 16 s |
| 15 | 30 s | 21 s | 21 s |
| 12 | 29 s | 24 s | 24 s |
| 12, with Zipf-distributed shards | 28 s | 33 s | 20 s |
| 24, with jobs of 0.4 s and rewrites of 1 s | 47 s | 47 s | 28 s |

The cost is not measured: a wave of single requests that lasts over 20 s now shares the disks with rewrites, and ends one rewrite later. While the limit is saturated, a shard that is never idle gets a rewrite only
if one ends together with its job, or else after 300 s.

## At the medium size

`benchmarks/steady_erasures.py --profile medium --seconds 200` at 0db37d6a, once, on a virtual machine with 32 cores whose CPUs waited 736 s for the host. Every check passed. The target's 15 minutes
were not run, and a run of the commit before these rules exceeded its time limit without a figure.

| Mean share voting | Purge, p50; p99 | Acknowledgment, p50; p99 | Retrains; rewrites |
|---|---|---|---|
| 97.8% | 60; **132 s** | 1.4; 5.1 s | 17,151; 265 |

**The vote meets its target, and the purge misses it.** The schedule offers 1,700 rewrites in that time. Six at once finished 255, which is 4.7 s for each if the limit was always used, where the roofline assumed 0.6 s. The disk
took 133 MB/s. It is not known whether they waited for the disk, for its pacing or for a CPU. To meet 30 s, either a rewrite takes about 1 s, or more run at once. Try the limit in `_limit_wave_rewrites` first, with a trace of one rewrite.

An acknowledgment by a clean model took a mean of 0.4 s for a slot, 0.4 s for the job and 0.5 s for its publication. With 86 retrains a second the slots were nearly full, and fewer, larger rounds would leave the rewrites more.

## With rows cleared in place

The same benchmark after [the new purge](purge-in-place.md), once for each row, on 32 AMD EPYC cores. Only the first run recomputed the scores and audited. The second checked nothing, and the third the clients' history and the record count. The target's 15 minutes were not run.

| Change | Seconds | Purge, p50; p99 | Rewrites a second, of 8.5 that are due | Mean share voting |
|---|---|---|---|---|
| Rows cleared in place | 70 | 20; 40 s | 4.9 | 97.7% |
| And deletions in their own threads | 40 | 14; 29 s | 6.6 | |
| And half of the slots, fewer system calls from Python, and gaps of 32 KiB | 120 | 15; **26.7 s**, at most 34.5 | 8.5 | 97.9% |

A trace of the second run showed a rewrite of 50 ms of CPU that took 0.7 s, so six at once could not keep up. A store used 0.85 cores, and its threads waited for the GIL after each system call: verifying a segment took 6 ms, and clearing one 13 ms,
of which its sync took 3.5. No function had more than 15% of the GIL's time. The rewrites now keep up, so a longer run should not drift. The rest of the p99 beyond the period of 15 s is not traced. In the last run the CPUs waited up to 99 s for the host.
