# One version and one sum at a wave's end

## Problem

At [`large`](large-time-breakdown.md), 2.0 s passed between a wave's last job and its acknowledgment. The last 2,849 models took two versions, and the second was committed 0.9 s after the last job.
A whole sum also took twice as long as in the run before, for an unknown reason.

**The limit.** The last sum cannot start before the last job, and takes 0.19 s on those links. The commit fits beside it. The activation, two rounds of leases, two commits and one write to the archive add 0.15 s.

## The method

[`group_commit.py`](../experiments/group_commit.py) counts the leader's CPU time for the last group. [`tail_model.py`](../experiments/tail_model.py) runs the real leader, polls and loaders in simulated time.
It now also charges the leader's link for each announcement, and has twelve predictors. A whole sum takes 0.5 to 0.65 s there, as on the real machines. The runs have `--cpu 1.5 --commit-rate 16e6 --seed-count 8`.
They charge the leader's real CPU time on a shared machine, so equal seeds differ by about 0.1 s.

## One version

An iteration published 30,000 keys, which were 2,727 models. With [results in parts](results-in-parts.md), it now has two limits: 30,000 keys as before, and 60,000 models and results. That is a whole wave of ten requests.
A wave of 50,000 single requests has a key for each result, and stays at the old limit.

| 2,849 models, CPU milliseconds | Versions | Their iterations | The report's iterations | The archive's record |
|---|---|---|---|---|
| With parts alone | 2 | 167, 166, 171 | 30, 36, 35 | 65, 60, 64 |
| One version, less bytecode for each erasure of a shard, and totals that grow with the results | 1 | 119, 111 | 7, 7 | 28, 39 |

The totals replace two passes over 41,000 results that had left the processor's cache, both between the activation and `retrained`.
Entries are also compressed from 64 KiB on, in place of 128, so the two commits of the report have 15 kB in place of 167.

In the model, with twelve seeds and no other change, the gain depends on whether the last models exceeded the old limit. Slow sums make large groups, and then the old code shows the real run's pattern: about 2,500 models, and a second version.

| After the last job, s | Before | Parts | Parts and one version |
|---|---|---|---|
| Sums of 0.5 to 0.65 s, where the last group seldom has 2,727 models | 1.25 | 1.20 | 1.19 |
| Sums of 0.9 to 1.05 s | 3.17 | Not run | 1.48 |

## One sum

The model showed a second whole sum beside many groups, for voters that differed by one shard. A predictor asks for the voters of the version and the announcement that it receives first. Individual erasures change
those seven times a second, so a predictor that polled 50 ms late often asked for another set than the others, and the reducers computed both. Real clusters have 144 predictors, of which some are 0.3 s late. This may be the doubled
duration of the real sums. No trace has confirmed that.

For one second, a predictor that has missed a group now gets the first reply again, and the later changes in its next poll. It derives those from the sum in progress. The cost is one more round trip for a late predictor, once for each group.
A group also no longer waits until the offer of an earlier version has ended.

| | Whole sums in a wave's last 3 s, where 3 are needed | After the last job, s | An individual acknowledgment, s |
|---|---|---|---|
| Before | 4.4 | 1.09 | 0.45 |
| Both changes | 3.4 | 1.01 | 0.42 |

## Tried and dropped

These ran with six predictors, before the change above, and with the predictors' cancellation of a superseded group.

| Rule | After the last job, s |
|---|---|
| Unchanged: no group is announced if the wave should end before its load | 1.06 |
| Groups are announced until the end, so that the last announcement is small | 1.09 |
| A loaded group is not committed while fewer jobs remain than half of its models, so that its commit delays no last report | 1.25 |
| Both | 1.22 |

**Announcing the next group before the commit of a loaded one** halves the groups, and so the last commit. It gains only if sums are fast, and needs up to twice as many of them. Each costs every node about 0.16 CPU-seconds,
which the model does not charge. These runs have twelve seeds and `--commit-rate 14e6`:

| After the last job, s; whole sums | Sums of 0.25 to 0.35 s | Sums of 0.5 to 0.65 s |
|---|---|---|
| Unchanged | 0.87; 4.0 | 1.01; 3.8 |
| Announced before the commit | 0.68; 8.5 | |
| No group is held while over 1,000 models are unpublished | 0.81; 4.1 | 1.33; 4.9 |
| Both | 0.68; 8.8 | 1.29; 7.2 |
| Both, in the wave's second half only | 0.78; 7.7 | |

**Committing the last group without its load when loads are fast too** took 56 ms from the last report to the activation, against 61 ms, on three real nodes with 24 shards. That is one run of eight waves each, and within their spread.

Not built:

- **Concurrent writes of an entry's parts.** A last group of 1,800 models compresses to two parts, and the second is written with the version.
- **A group's commit in slices.** Each slice would be a version that the predictors cannot load without a sum of its own.
- **The results in the archive before the activation.** A recovery takes a `retrained` record as complete, so that record could not omit them.

## What stands in the way

- **The sum.** In the model it starts 0.05 s after the last job, and the end is its duration plus 0.3 to 0.4 s for the activation, the leases and the report.
- **The last commit, once a sum takes under 0.4 s.** A model still costs 50 microseconds and 600 bytes on this machine, and the real machines' cores are about half as fast. Half of that is the shard's own state, so no layout of the results removes it.
  Only a version whose voters differ from the shards' records would, and I3 rests on their being equal.
- **The wave's record in the archive:** 30 to 40 ms of encoding and compression here, and a write of 1 MB, after the leases.
