# The release check of 0.9.0

## Question

Does the code that is released keep its promises, and do the bugs of 0.8.0 stay fixed? Everything below ran on one machine with 32 cores, on bac8e4cd or on a commit whose source differs from it by one docstring.
[The faults at scale](scale-check-0.9.0.md) and [the timing](cost-of-fixes-0.9.0.md) ran on earlier commits, and were not repeated.

## Recorded histories

A model that wrote none of the code recorded clients under faults on four nodes: power losses, partitions, a drain, a member's replacement, a move and an outage of the archive, and a restore.
Seven new seeds had 129,231 predictions, 3,680 erasures and 252 faults. The checker detected 23 of 23 planted corruptions.

Six passed. **Seed 2603 failed P4**: one prediction of the SDK timed out after 5 s during a node's restart, at a load average of about 200. In those seconds every request of the recorder took 0.6 to 2 s, refused connections included,
and three predictors answered its other clients. Four repeats of the seed on less busy CPUs passed. A starved recorder is therefore the likely cause, which is not proven.

The checker covers P1 to P8, and in part erasures, the feed, HTTP and recoveries. **It does not cover** tokens, TLS, buckets, workers, gRPC, Kafka, plug-ins, Kubernetes or zones. Directed tests covered several of those on earlier commits.

## The rolling upgrade

A used cluster of 8f2f5636 was upgraded under load, rolled back, upgraded again and finalized. No prediction failed, and nothing was lost. The check detects a planted loss.

| Nodes | Objects | Predictions | Erasures |
|---|---|---|---|
| 3 | Replicated | 39,884 | 146 |
| 3 | S3 | 36,968 | 140 |
| 5 | Replicated | 71,422 | 217 |
| 5 | S3 | 59,498 | 179 |

`tests/compatibility/` opens the data, backups and receipts of the earlier formats.

## The scripts that showed the bugs of 0.8.0

Of 168 scripts and variants, 166 no longer show their bug.

- One shows that an individual erasure can wait for two retrains. That is deliberate, and [in the manual](../../docs/operating/sizing.md).
- One, of a zone that returns, never left its setup in two runs. It kills the leader's controller until another node leads, but the killed one restarts and wins within about 1.1 s.
  A copy that first pauses that controller for 5 s passed, with 0 of 3,380 predictions failed. The original had passed at ac538366.

The run at ac538366 also showed [a missed rollback](../bugs/rollback-misses-start-before-outage.md), which is fixed. Each script ran once on the final code, which is weak evidence for a race.

## Installation

The demo passed in a fresh clone, from a wheel and from a local git URL. CI runs the README's test command in a fresh clone.

## Verdict

The last tests still found bugs, mostly in what a fix had left. Each is fixed or in [the known issues](../../docs/known-issues.md). Three open losses or leaks have a fix that nobody has tried:
[discarded records that return](../bugs/restore-revives-discarded-records.md), [an interrupted restore](../bugs/interrupted-restore-leaves-purged.md), and [an ensemble's deletion after a restart](../bugs/ensemble-delete-ignores-promoted-loss.md).
