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
