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

Not built:

- **Concurrent writes of an entry's parts.** A last group of 1,800 models compresses to two parts, and the second is written with the version.
- **A group's commit in slices.** Each slice would be a version that the predictors cannot load without a sum of its own.
