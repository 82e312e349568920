# The medium wave after the fixes of 0.8.0

The figures of 0.7.0 must not get worse. [A first comparison](one-scheduler.md) on a busy host suggested that they had, so it was repeated on a quiet one.

`benchmarks/wave_recovery.py --profile medium --shapes adjacent uniform --no-verify-each-wave`, on a virtual machine with 32 AMD EPYC cores. The commits ran alternately,
three times each, and the runs are listed in order. No run broke a promise.

| | 0.7.0 (251309f7) | 274ff93a |
|---|---|---|
| **Recovery, the worse shape** | 1.32, 1.68, 1.56 s | **1.58, 1.86, 1.91 s** |
| Recovery, uniform | 1.32, 1.46, 1.56 s | 1.44, 1.50, 1.77 s |
| Purge, adjacent | 34, 50, 34 s | 35, 48, 43 s |
| Purge, uniform | 25, 27, 28 s | 47, 32, 32 s |
| One erasure acknowledged in the uniform wave, p50 | 87, 96, 106 ms | 133, 133, 210 ms |
| The same before it | 56, 60, 58 ms | 62, 57, 66 ms |
| Ingest to vote in the uniform wave, p99 | 5.5, 6.3, 5.7 s | 9.1, 6.7, 7.7 s |
| Import until trained | 52, 46, 57 s | 47, 45, 45 s |

The median recovery is 19% slower, and each run is slower than the one before it of 0.7.0. **This is a regression, and it is not profiled.** The scheduler alone showed no loss
against its parent, so the cause is probably among the other changes. These are on the paths that got slower, and none has been timed alone:

- Under `auto`, an erasure toggles the sign of each numeric id in Python, and reads the stored signs from the metadata store (`services/gateway/damaged_ids.py`).
- The leader lists the archive's claims after each write to it, and an acknowledgment takes two writes.
- Each ingest waits for a write to the archive, so there are more writes for an acknowledgment to queue behind.
- The trainers are forked, so their allocator settings and their first page faults may differ.

Time those four alone before any other speed work.

## The forked trainers are not the cause

`experiments/wave_cpu.py --model logistic --shards 8 --users 390` ran on both versions at the same time and on the same four busy cores. For a shard, in five waves:

| | 0.7.0 | Before the speed work |
|---|---|---|
| The trainer's CPU, ms | 129, 138, 139, 155, 167 | 140, 128, 149, 148, 159 |
| Its page faults | 323, 830, 574, 202, 548 | 148, 985, 27, 1, 612 |
| The store's CPU, ms | 42, 42, 40, 36, 44 | 37, 43, 45, 41, 46 |

The ranges overlap, and `mallopt` sets the same thresholds after the fork. A difference of 5% could hide in this noise, and one of 19% could not. Note that the runs above used `logistic`, not the default model.

The first three suspects, for the acknowledgment: [what an acknowledgment waits for](acknowledgment-path.md#the-regression-in-the-medium-wave).
