# What the fixes of 0.9.0 cost on the medium profile

**A wave's purge takes 1.4 (adjacent) to 1.7 (uniform) times as long as in 0.8.0.** That is the price of two fixes, and both stay. Without them, the purge's time and bytes are those of 0.8.0.

| Uniform wave, medians | Purge, s | Written until then, GB | Writes, thousands |
|---|---|---|---|
| 0.8.0, six runs | 15.9 | 7.0 | 206 |
| 0.9.0 without either fix, three | 16.2 | 7.0 | 205 |
| With [models written after 2 s](../bugs/serving-cold-start-takes-a-minute.md), three | 18.2 | 7.6 | 227 |
| Also with [the page log](../bugs/purge-overwrites-all-copies-at-once.md), as released, six | **27.3** | **11.8** | **350** |

The time follows the bytes, and four nodes share one disk here. The log writes each page twice. A longer purge also spans more of the live ingest's writes.
The log reads each segment once more, but that takes about 12 ms of CPU time for each copy of a shard, or 5 s over all stores, and keeping the segments would need memory. So nothing was changed.

Recovery's median is 1.07 times 0.8.0's for both shapes, and the ranges overlap. The prediction p99 is higher: by a fifth before and in the adjacent wave, and by 50 to 60% before and in the uniform one. Without the two fixes, it is near 0.8.0's.

## Method

`wave_recovery.py --profile medium --shapes adjacent uniform --quiet-seconds 8` ran alternately on otherwise idle virtual machines with 32 AMD EPYC cores, one for each series. Disk figures are from `/proc/diskstats`.
"No log" omits `_log_pages` and has `MAX_GAP_BYTES` at 32 KiB. "Neither" also has `MODEL_DELAY_SHARE = 1`. Every run passed every check, and none is left out. Cells are in run order, and a semicolon separates adjacent from uniform.

## Series 1: each commit with its own harness

| | ac538366 | No log | 8f2f5636 |
|---|---|---|---|
| **Recovery**, s | 1.45, 1.48, 1.90; 1.43, 1.56, 1.46 | 1.49, 1.54, 1.33; 1.32, 1.47, 1.33 | 1.33, 1.35, 1.41; 1.42, 1.46, 1.35 |
| **Purge**, s | 23, 30, 25; 29, 22, 28 | 18, 19, 20; 20, 18, 18 | 16, 16, 16; 17, 15, 15 |
| Prediction p99 before the wave, ms | 2.7, 2.7, 2.4; 4.4, 5.9, 4.2 | 2.6, 3.4, 2.5; 3.3, 3.8, 2.9 | 2.2, 2.2, 1.7; 2.9, 2.8, 2.4 |
| The same in it | 32, 31, 41; 65, 34, 47 | 33, 41, 28; 53, 49, 41 | 33, 26, 25; 17, 84, 24 |
| One erasure acknowledged before it, p50, ms | 80, 58, 195; 61, 49, 56 | 53, 154, 54; 59, 50, 54 | 50, 136, 79; 43, 47, 44 |
| The same in it | 129, 135, 245; 98, 154, 167 | 118, 190, 95; 133, 109, 64 | 89, 114, 134; 99, 173, 96 |
| One erasure purged before adjacent, p50, s | 7.8, 0.4, 20.7 | 0.4, 2.6, 0.4 | 0.4, 3.1, 1.2 |
| Import until trained, s | 59, 50, 48 | 50, 46, 53 | 48, 51, 50 |
| CPU time taken by the host, s | 2, 12, 13 | 3, 3, 2 | 1, 4, 1 |

## Series 2: all with the harness of dccdbc8b

| | 8f2f5636 | dccdbc8b | Neither |
|---|---|---|---|
| **Recovery**, s | 1.34, 1.46, 1.40; 1.42, 1.59, 1.35 | 1.30, 1.40, 1.51; 1.29, 1.84, 1.68 | 1.34, 1.43, 1.34; 1.32, 1.35, 1.27 |
| **Purge**, s | 17, 25, 16; 20, 16, 15 | 19, 23, 22; 24, 29, 26 | 17, 18, 16; 16, 18, 16 |
| Prediction p99 before the wave, ms | 1.8, 2.1, 1.9; 2.7, 3.2, 2.5 | 2.0, 1.9, 2.4; 3.2, 3.8, 3.5 | 2.0, 3.0, 2.0; 2.5, 3.6, 2.0 |
| The same in it | 14, 28, 22; 26, 45, 20 | 29, 32, 31; 33, 33, 48 | 23, 28, 11; 18, 31, 20 |
| One erasure acknowledged before it, p50, ms | 47, 88, 83; 47, 48, 47 | 46, 146, 116; 46, 58, 57 | 105, 58, 51; 43, 50, 46 |
| The same in it | 81, 113, 139; 127, 118, 84 | 104, 130, 95; 61, 154, 183 | 93, 127, 79; 118, 69, 74 |
| One erasure purged before adjacent, p50, s | 0.3, 4.1, 0.5 | 0.4, 2.7, 2.8 | 8.1, 0.4, 0.4 |
| Import until trained, s | 59, 43, 50 | 52, 48, 49 | 49, 54, 54 |
| CPU time taken by the host, s | 2, 5, 1 | 4, 10, 14 | 2, 6, 3 |

In both series, at least 126 of the 128 shards always voted. Before the uniform wave, one erasure was purged in 0.3 to 0.4 s. Before the adjacent one, the disk is often still freeing the import's files.

## Series 3: against the first version

`--profile medium --shapes uniform --model logistic`, [as for 0.8.0](medium-release-0.8.0.md#against-the-first-version-with-logistic). Each commit used its own harness, and the wave is the first after the import.

| | 008594a, 16 slots | 40d792ad, 24 slots |
|---|---|---|
| **Recovery**, s | 5.02, 5.47, 4.77 | 1.24, 1.50, 1.49 |
| Purge, s | 33, 41, 34 | **34**, 40, **44** |
| Lowest vote, of 128 | 106, 104, 104 | 126, 126, 126 |
| Prediction p99 before the wave; in it, ms | 19, 51, 21; 43, 104, 100 | 2.8, 2.7, 1.4; 29, 93, **119** |
| One erasure acknowledged before it, p50, ms | 34, 74, 32 | **69, 323, 144** |
| The same in it | 104, 170, 84 | 72, 123, **227** |
| One erasure purged before it, p50, s | 6.4, 6.1, 6.5 | 1.0, **21.5**, 4.3 |
| Import until trained, s | 57, 48, 51 | 55, **54**, 49 |
| Audit, s | 2.04, 2.07, 2.03 | 1.51, 1.55, 1.63 |
| CPU time taken by the host, s | 3, 2, 3 | 1, 13, 17 |

Bold figures are worse than their pair's. The wave takes 0.30 of the time. The purge is no longer faster than the first version's, and a single erasure just after the import is still acknowledged later, as in 0.8.0.

## An earlier series, on a contended host

The same command as in series 1. The CPUs waited 347, 101 and 3 s for the host in the runs of 8f2f5636, and 636, 62 and 357 s in those of 51bf3e9b.

| | 8f2f5636 | 51bf3e9b |
|---|---|---|
| Recovery, s | 1.28, 1.74, 1.44; 2.28, 1.36, 1.43 | 1.92, 2.05, 2.81; 1.33, 1.44, 1.46 |
| Purge, s | 18, 19, 16; 40, 16, 15 | 41, 23, 40; 48, 26, 20 |
| Prediction p99 in the wave, ms | 38, 82, 15; 162, 33, 43 | 172, 125, 389; 84, 67, 39 |
| One erasure acknowledged in it, p50, ms | 58, 252, 139; 412, 91, 121 | 457, 519, 617; 93, 144, 107 |
| Lowest vote, of 128 | 127, 126, 126; 123, 126, 126 | 123, 125, 122; 126, 126, 126 |

Its ratio of 1.43 for the adjacent wave's recovery did not repeat in the six later pairs.

## What is not known

- The host took more CPU time from the runs with the log than from the others, and their three slowest waves each lost 2 to 5 s of CPU time to it. Whether the log's writes cause that was not examined.
- No purge with the log was timed on separate machines.
