# The slowest predictions during a wave

## Problem

At medium, the p99 of predictions rose from 3-5 ms to 26-59 ms during a wave. The target is twice the quiet p99. Three
changes were tried:

| Change | Reason |
|---|---|
| A predictor reports each prefetch without waiting for later ones (7cd713b) | In a wave some model is always loading, so the leader published by its 1 s timeout. |
| No sync for a token whose version is already loading (044768a) | The sync cannot shorten that wait, and costs CPU time and an etcd write. |
| `training.idle_priority`: trainers run under `SCHED_IDLE` | Most of a predictor's delay was time in the run queue. |

## Each change at medium

`experiments/compare_trees.py --profile medium` on an otherwise idle virtual machine with 32 AMD EPYC CPUs. One cluster was
restarted with each tree in turn. All runs precede [grouped announcements](version-rate.md).

| Uniform wave, three rounds | p99, ms | p50, ms | Recovery, s | Steal time, s |
|---|---|---|---|---|
| 8ffc87a | 25, 36, 33 | 0.8, 2.5, 1.0 | 2.06, 2.59, 2.33 | 1, 18, 2 |
| Without prompt reports | **11, 17, 26** | 0.5, 0.7, 0.8 | 2.16, 2.25, 2.17 | 1, 2, 2 |
| With the needless sync | 26, 33, 31 | 0.9, 0.9, 0.9 | 2.11, 2.12, 2.18 | 2, 1, 1 |
| With `idle_priority` | 35, 17, 21 | 1.2, 0.5, 0.6 | 2.85, 2.24, 2.39 | 12, 0, 2 |

Omitting the sync shows no gain. Prompt reports looked like a loss, so three more pairs ran, with waves of 40,000 accounts:

| | Without prompt reports | With them |
|---|---|---|
| New accounts: p99, ms | 10, 14, 8 | **31, 29, 33** |
| New accounts: recovery, s | 1.66, 1.37, 1.43 | 1.19, 1.28, 1.20 |
| Uniform: p99, ms | 19, 17, 14 | **32, 23, 27** |
| Uniform: recovery, s | 2.17, 1.97, 1.93 | 1.95, 2.00, 2.01 |

**Wrong guess: prompt reports make the p99 two to three times worse.** They shorten only the wave of new accounts, by 0.1 to
0.5 s. The late reports had grouped many models into one version by accident. The change stays, and the leader now
[groups models on purpose](version-rate.md); these runs do not show whether that restores the lower p99.

## Idle priority on saturated CPUs

`SLOTS=2 taskset -c 16-23 python journal/experiments/wave_priorities.py nice idle`: 3 million records, 8 trainers, waves of
5,000 accounts and 40,000 predictions a second, all on 8 CPUs. The data was on tmpfs, and imports ran on 16 other CPUs.

| Trainers | p99 during the wave, ms | p50, ms | Quiet p99, ms | Recovery, s |
|---|---|---|---|---|
| Niceness 19, the default | 33, 32, 29 | 3.4, 3.9, 4.2 | 1.0, 1.1, 1.1 | 2.40, 2.29, 2.69 |
| `SCHED_IDLE` | 13, 7.0, 6.7 | 0.5, 0.4, 0.4 | 1.1, 1.0, 1.0 | 4.25, 4.18, 4.24 |

An earlier series, on a shared disk and a contended host, reached its time limit after three waves: 234 and 162 ms by
default, in 3.0 and 3.3 s, against 42 ms in 5.6 s.

The p99 falls to between a fifth and two fifths, and the wave takes 1.6 to 1.8 times as long. Recovery time is the main
target, so the option is off. At medium, which leaves some CPUs idle, it gains and costs less. **No variant meets the target.**
