# One machine: 0.2.0 against 0.1.0 and the baseline

All runs are `experiments/compare_releases.py`, which runs the waves of `wave_recovery.py` with every check, and can then time the
bulk commands on the same cluster. Each commit uses its own harness. "Quiet" is an otherwise idle virtual machine with 32 AMD EPYC
CPUs and one disk. "Loaded" is a machine of that type that ran other work.

## Medium: the baseline against 32daddf, and the slots

Quiet, alternately. The uniform wave is the first after the import. Every run passed every check.

| | 008594a, 16 slots | 28 slots | 32 slots | 24 slots |
|---|---|---|---|---|
| Uniform: recovery, s | 5.12, 5.36, 5.33 | 1.91 | 1.46 | 1.52 |
| Prediction p99 before it, ms | 12, 28, 11 | 27 | 1.4 | 1.3 |
| Prediction p99 during it, ms | 94, 103, 63 | 46 | 70 | 14 |
| Purge, s | 30, 32, 32 | 26 | 21 | 23 |
| One erasure acknowledged before it, p50, ms | 36, 42, 39 | **82** | **66** | **75** |
| Adjacent: recovery, s | | 1.52 | 1.42 | 1.44 |
| Prediction p99 during it, ms | | 31 | 19 | 19 |
| One erasure acknowledged before it, p50, ms | | 27 | 29 | 32 |
| Import: durable, s | 28.9, 16.7, 19.6 | 16.8 | 17.6 | 18.9 |
| Import: trained, s | 55, 32, 35 | **67** | **39** | **79** |
| Audit, s | 2.26, 2.07, 2.01 | 1.38 | 1.30 | 1.50 |
| The CPUs' wait for the host, s | 25, 11, 3 | 17 | 3 | 16 |

Bold figures are worse than the baseline. The profile now has 24 slots, chosen from one run of each count: a trainer reads its next
shard while it trains, so 24 already use the CPUs that predictions leave.

## Jobs that were assigned too early

A job freed its slot when its mean time for a slice, times the remaining slices, fell below 50 ms. The first slices are the
smallest, and the time excluded the checkpoints, so that happened at the start of training. The estimate is now by records, from
the elapsed time. **No gain was resolved:** 1.42 to 1.46 s at 32 slots, against 1.37 s before on another machine of the type.

**Wrong guess: page faults.** A job in a new process has 9,900, but one in a running trainer has 200.

## Backup and restore

Both had become slower than in 0.1.0. Loaded, with 16 shards of the medium size on three nodes and etcd, not alternately. Restore
figures are single runs.

| Step, s | 37dd66a | Before | After | Change |
|---|---|---|---|---|
| Backup | 2.5, 2.5, 2.9 | 2.7, 3.1, 3.1 | 2.5, 2.3, 2.4 | Packs are streamed instead of buffered, and an archive is verified while others download. Timed together. |
| Restore: writing the shards | 3.0 | 4.2 | 3.3 | Eight groups of segments in flight. The copy had the limit of one that background rewrites have. |
| | | 3.1 | 2.3 | The writes run on uvloop. asyncio's loop copied each payload twice, and was busy throughout. |
| Restore: stopping etcd | 2.2 | 2.1 | 0.06 | SIGKILL. The commit is durable on a majority, and each graceful stop took a second. |
| The exit of a command that loaded Numba | | 0.47 | 0.07 | `gc.freeze()` skips the final garbage collections. |

## Medium: 37dd66a against 903c568

Quiet, alternately, each with its profile's slots. Every run passed every check, and the CPUs waited 4 to 9 s for the host. The
uniform wave is the first after the import. Only 903c568 then ran the adjacent wave, as single requests. New accounts were not run.

| | 37dd66a, 16 slots | 903c568, 24 slots | Target |
|---|---|---|---|
| Uniform: recovery, s | 2.03, 2.25, 2.24 | 1.37, 1.72, 1.89 | |
| Over Vowpal Wabbit's median | 0.79, 0.87, 0.87 | 0.53, 0.67, 0.73 | 0.4 |
| Prediction p99 before; during it, ms | 4.5, 9.8, 8.8; 22, 24, 26 | 2.4, 2.6, 6.7; 16, 29, 9.4 | 10 during it |
| Lowest vote, of 128 | 105, 111, 107 | 126, 125, 125 | |
| Purge, s | 26, 30, 26 | 20, 24, 24 | |
| Ingest to vote p99, s | 4.8, 5.2, 4.7 | 4.5, 5.2, 5.1 | |
| Median commit, ms | 6.0, 4.9, 5.2 | **8.6, 7.5, 7.8** | |
| One erasure acknowledged before it, p50, ms | 33, 45, 86 | **60, 105, 92** | 4 commits |
| The same during it | 40, 32, 112 | 33, **210, 140** | |
| The same before the next wave, with commits of 5 ms | | 34, 31, 28 | 4 commits |
| Single requests: recovery after the last, s | | 2.37, 2.59, 2.70 | The bulk time |
| Prediction p99 during them, ms | | 11, 21, 12 | 10 |
| Import: durable, s | 22.9, 17.0, 15.1 | 17.7, 15.6, 17.8 | |
| Import: trained, s | 49, 56, 43 | 42, **79**, 39 | |
| The benchmark's audit, s | 1.72, 1.88, 1.93 | 1.41, 1.38, 1.42 | |

After the second pair, `peers/retraining.py --profile medium --cores 32` gave 2.56, 2.57 and 2.70 s for Vowpal Wabbit, and 0.38,
0.38 and 0.36 s for the kernels.

**Every target in that table is missed.** 128 jobs of 156 ms on the 27 free CPUs take 0.74 s, and the first and last steps 0.2 s,
so 0.4 (1.03 s) leaves room for no idle CPU and no restarted job. The first wave also varies more than later ones. Commits and
acknowledgments are slow at that time, which suggests the writeback of the import's checkpoints. That was not profiled, and
neither were the three imports of six that took 67 to 79 s.

## The bulk commands

Seconds, alternately, on etcd. Medium is one pair only, and its new cluster had served one more wave. Import is the harness's,
through the SDK, until trained.

| | Medium, quiet: 37dd66a | 903c568 | Small, loaded: 37dd66a | 903c568 | An eighth of medium, loaded: 37dd66a | 903c568 |
|---|---|---|---|---|---|---|
| Import | Above | | 6.5, 3.8, 5.0 | 4.4, 4.7, 4.6 | 14.2, 14.6, 11.7 | 17.2, 11.4, 12.3 |
| `export` | 10.0 | **12.0** | 2.68, 1.24, 0.99 | 1.76, 1.07, 1.01 | 4.1, 2.7, 2.5 | 3.6, 2.3, 2.5 |
| `audit` | 2.2 | 1.9 | 2.08, 0.60, 0.55 | 0.92, 0.52, 0.60 | 2.3, 1.3, 1.1 | 2.4, 1.0, 1.1 |
| `audit --records` | 10.6 | **12.2** | 4.29, 2.55, 2.28 | 2.13, 2.58, 2.59 | 9.4, 7.3, 6.4 | 7.3, 5.5, 6.2 |
| `backup` | 9.6 | **11.8** | 1.40, 1.04, 0.96 | 1.12, 1.05, 0.84 | 5.2, 2.8, 1.9 | 3.5, 2.2, 2.0 |
| `restore` | 27.5 | 25.3 | 9.48, 6.52, 5.98 | 4.45, 4.51, 3.40 | 12.3, 8.5, 7.1 | 10.1, 6.5, 6.4 |
| The uniform wave before them | | | 1.23, 0.35, 0.35 | 2.04, 0.21, 0.25 | 3.31, 1.02, 0.47 | 2.26, 0.42, 0.38 |
| Load average | | | 62, 97, 50 | 92, 74, 32 | 69, 95, 36 | 109, 66, 28 |

**Three commands were 15 to 23% slower in the medium pair.** The smaller sizes do not show that, but their load fell from run to
run. It needs more pairs.

## 300,000 records in 1,024 shards

Loaded, at load averages of 14 to 90; no quiet run was made. Only the last two rows alternated.

| | Uniform wave, s | Purge, s | Import, s |
|---|---|---|---|
| 903c568 | 10.4, 2.34, 2.09 | 48, 21, 11 | 9.8, 7.6, 6.9 |
| 37dd66a | Stopped after 240 s in all, 7.50, 14.7 | None, 41, 117 | 58, 51, 49 |
| 903c568 | 2.16, 8.84, 5.29 | 12, 57, 34 | 7.7, 10.0, 8.7 |

**Two runs failed the recall gate of 90%:** the wave of 8.84 s with 87.9%, and that of 14.7 s with 76.1%. In both the prediction p99
was 3.5 s, and about 190 shards were fenced. 1.5 s is missed. In a traced wave of 2.2 s, each store used 1.15 cores, and a job
of 8 ms of CPU waited 64 ms for its writes.
