# Admitting single erasure requests

## Problem

The medium wave as 50,000 single requests at 10,000 a second should recover in 7.4 s. It took 24 to 32 s, because only
2,100 to 2,700 requests a second were answered. One admission cycle took about 40 ms to look up repeats in the archive,
25 ms to append to the ledger and 45 ms to commit. With 2,048 connections, each request waited for about four cycles. The
leader also spent 230 to 460 ms of CPU a second in status and purge checks that visited every unfinished erasure.

| Change | Commits |
|---|---|
| The status and the purge check no longer depend on the erasure count | 12d521f |
| A gateway submits its next group after 10 ms, with up to 16 pending | b19757e, c907639 |
| The archive lookup starts on arrival, beside the admission of earlier groups | 4f13159 |
| One commit reserves 1,024 attempt ids | 7279e61 |
| Benchmark only: lone erasures have a random phase. Every second one had waited 8 ms for the client. | dac64f3 |

All runs are on an otherwise idle virtual machine with 32 AMD EPYC CPUs, whose host has other tenants.

## All changes together

`wave_recovery.py --profile medium --single-rate 10000 --shapes adjacent --quiet-seconds 15`, alternately.

| | d045cd9 | 7279e61 |
|---|---|---|
| Recovery, s | 35.0, 29.1, 27.6 | 15.1, 13.3, 33.9 |
| Answered a second | 1,792, 2,287, 2,364 | 4,076, 4,815, 3,010 |
| Lone acknowledgment p50, ms | 25.6, 37.7, 28.9 | 27.0, 26.1, 30.7 |

In the run of 33.9 s, the CPUs waited 276 s for the host's. The target was still missed; [the cause](#the-cause) was elsewhere.

## Each change

`experiments/compare_trees.py --profile medium --scale 0.02 --single-rate 10000 TREE:adjacent`, where each tree is 8ffc87a
without one change. Every run had a new cluster and started its wave 4 s after the import. The order changed each round.

| Tree | Recovery, s | Answered a second | Controllers' CPU, s | Steal time, s |
|---|---|---|---|---|
| 8ffc87a | -, 22.7, 21.0 | -, 2,793, 2,896 | -, 30, 29 | -, 4, 1 |
| Without overlapping groups | -, 32.5, 26.9 | -, 1,801, 2,212 | -, 39, 34 | -, 7, 37 |
| Without the lookup on arrival | 21.8, 23.9, 19.8 | 2,951, 2,546, 3,119 | 36, 35, 26 | 24, 9, 1 |
| Without the constant-time checks | 24.3, 19.9, 22.0 | 2,546, 3,110, 2,721 | 38, 31, 35 | 52, 3, 20 |

Two runs of the first round gave no result within the 130 s allowed for a whole run; the CPUs waited 543 s for the host's
in that round. The other runs passed the checks of the clients' history and of the record count.

- **Only the overlapping groups gain by themselves:** 6 and 10 s, in two pairs.
- The lookup on arrival and the constant-time checks show no gain in recovery time. The latter may save some CPU time.
- Wrong guess: that less data would leave the admission rate unchanged or higher. 8ffc87a answered 2,800 to 2,900 a second
  here, against 3,000 to 4,800 for 7279e61 at medium. The scale, the commit and the time since the import all differ, and
  the cause is not known. A limit that only this setup has could hide the gains of those two changes.

Lone erasures, alternately on one cluster of the same size, with about 32 in each run (steps `quiet` and `aligned`):

| | Acknowledgment p50, ms | p90 | Retrained p50, ms | p90 |
|---|---|---|---|---|
| 8ffc87a | 23, 25, 27, 26 | 43, 41, 46, 41 | 110, 119, 141, 150 | 161, 153, 173, 188 |
| A commit for each attempt id | 21, 25, 29 | 33, 46, 84 | 125, 130, 136 | 217, 175, 204 |
| The benchmark without the random phase | 26, 24, 27 | 45, 47, 48 | 136, 131, 146 | 173, 161, 186 |

Neither changes a median beyond the noise. Reserved ids may shorten the p90 until retrained, and the random phase the p90
of acknowledgments, by about 4 ms.

## The cause

The same command took 7.8 s on a busy machine and 17 to 20 s on an idle one, on which the leader used a third of a core and
each gateway a fifth. Wrong guesses: the disk, the leader's CPU, and the retrains that the stream repeats. With nothing
saturated, the limit had to be latency, so the steps of each admission cycle were timed. At `--scale 0.01`, one run each
(two of the first row), with means over the cycles of the wave:

| Where the ledger runs | Answered a second | Append, ms | Wait for the lookup, ms | Commit, ms | Recovery, s |
|---|---|---|---|---|---|
| A thread of the store | 3,093; 3,448 | 145 | 51 | 31 | 20.3 |
| The same, with a GIL switch interval of 0.2 ms instead of 5 ms | 5,993 | 66 | 8 | 26 | |
| The same, with 1 or 2 threads in three object pools instead of 4 | 7,480 | | | | 8.6 |
| Both | 8,028 | 28 | 5 | 23 | |
| **A process of its own** | 9,970 of 10,000 offered | | | | 7.2 |

The empty timings were mixed with the cycles of the benchmark's repeated requests. The run of 7.8 s above also had the smaller
pools, by accident of another experiment, which is why it seemed to depend on the machine. The ledger waited for the
GIL behind the store's object I/O, which hid any gain from the changes on the leader. Smaller shards finish more jobs a
second, which probably explains the lower rate at a smaller scale.
[The ledger](ledger-replication.md#decision) now has its own process.
