# Background work on a shared disk

## Problem

At medium, four nodes share one disk, and [three figures had become worse or missed their target](final-measurements.md):

| Symptom | Cause | Change |
|---|---|---|
| Lone acknowledgments took 125-397 ms in the first seconds after an import | Commits stalled for 240 to 320 ms. The stalls coincided with discards, while the sweep unlinked the import's batches, and not with writeback. | Large files are flushed and freed in steps of 4 MiB (917ab2d) |
| A lone purge took up to 23 s across a wave, and fresh records waited | It queued behind the wave's rewrites, and a shard trains no fresh records during its rewrite | A wave's rewrites get a quarter of the slots, and a lone erasure's go first (ff68989) |
| A lone erasure was back in the vote after 163-312 ms | A short job on another node moved the shard's preferred node away from its checkpoints | Only a job that trains half of the slices moves it (03e041f) |
| The same, and predictions were slow at intervals | After an import or a wave, all shards' fresh jobs were due together | Each shard has its own phase (02f5f8b, 67565b7) |

## Each change

`experiments/compare_trees.py --profile medium` on an otherwise idle virtual machine with 32 AMD EPYC CPUs, and ext4 mounted
with `discard`. Each column compares 8ffc87a with the same tree without one change, in three alternating rounds. Every run
passed the checks of the clients' history and of the record count; scores were not recomputed. All runs precede
[grouped announcements](version-rate.md). `experiments/wave_resources.py` shows who uses the CPUs and the disk.

**Steps of 4 MiB.** A new import for each run; the first 8 lone erasures after it.

| | Without | With |
|---|---|---|
| Acknowledgment p50, ms | 109, 322, 443 | 63, 56, 66 |
| Slowest acknowledgment, ms | 224, 734, 780 | 103, 126, 115 |
| Retrained p50, ms | 227, 840, 855 | 235, 242, 204 |
| Slowest until retrained, ms | 1,054, 1,575, 1,600 | 656, 716, 695 |
| Import: durable; trained, s | 26.5, 18.7, 18.6; 59.3, 40.2, 52.1 | 16.6, 17.1, 16.7; 37.3, 52.9, 37.6 |

The additional flushes did not slow the import. Acknowledgments are still over twice as slow then as later (22-25 ms).

For the other changes, each round's cluster was restarted with each tree, and ran a uniform wave through its purge, then
16 s without a wave. The second wave of 8ffc87a had 18 s of steal time, and the others in these tables at most 6 s.

| **Limit on rewrites**, across the wave | Without | With |
|---|---|---|
| Lone purge p50, s | 5.8, 6.3, 7.6 | 3.5, 3.7, 3.5 |
| Slowest lone purge, s | 16.1, 17.4, 19.0 | 4.3, 5.1, 4.8 |
| Ingest to vote p50, s | 4.7, 5.5, 5.0 | 3.6, 3.8, 3.6 |
| Purge of the wave, s | 20.4, 21.1, 21.4 | **22.3, 31.5, 24.9** |

The lone purge now meets its 10 s. The wave's purge is slower, and far within its 120 s.

| **Preferred node**, after the wave | Without | With |
|---|---|---|
| Lone erasure retrained p50, ms | 176, 181, 176 | 152, 155, 140 |
| p90, ms | 201, 248, 204 | 196, 200, 186 |

About 25 ms, but weak evidence: the other trees, which also have this change, gave medians of 143 to 178 ms.

| **Phases** | Without | With |
|---|---|---|
| Prediction p99 after the wave, ms | 22.5, 22.4, 26.2 | 5.3, 6.4, 5.4 |
| Lone acknowledgment p90 after the wave, ms | 105, 97, 104 | 43, 53, 35 |
| Lone erasure retrained p90 after the wave, ms | 503, 405, 428 | 196, 200, 186 |
| Ingest to vote p50 after the wave, s | 3.4, 3.4, 3.4 | 3.4, 3.5, 3.5 |
| Prediction p99 during the wave, ms | 43, 30, 32 | 25, 36, 33 |

The phases remove the bursts, and gain nothing in ingest to vote or during a wave. Their two commits were not separated.

## What was not measured

The p99 of ingest to vote was 6.0 to 8.2 s with every tree, even without a wave. The benchmark then stopped sampling the
status while the last lone erasures were purged, which inflated the last batches' times. These runs give no valid p99.
