# A full shard's job, against its roofline

## Problem

A wave of 500,000 accounts on a billion records is 85 jobs on each machine, each of 244,000 records in 36 slices. With `subword`, a job cost the trainer 137 ms, and the store,
the reducer and the ledger another 52. In a profile of them all, the kernel was 42%, the interpreter 17%, the system 19%, and `memset` and `memmove` 9%.

Unless a table says otherwise, the figures are CPU times on a shared 32-core Emerald Rapids machine, whose speed varied by 2x. So variants ran alternately on one core, 15 times each.

## Roofline

A record has 81 bytes and about 92 features, and an estimated 30% of the records update their rows.

| Step | Limit | ms |
|---|---|---|
| Features: 20 MB in five vector passes | About 100 instructions for 64 bytes | 8 |
| Scores: 20 million random rows of 1 MiB | Misses of the L1 cache, about 2.5 cycles each | 18 |
| Updates: 6.5 million rows, with two stores each | Stores | 9 |
| Read and verify 30 MB | 6 GB/s for a core | 6 |
| Checkpoints: compare 36 MiB; hash, copy twice and clear twice 18 MB | The L3 cache and memory | 12 |
| Tombstones, slice digests, export | | 5 |
| **A job, with its store** | | **58** |

That is 0.31 s for the medium wave on 24 slots, and 0.7 s for a large machine with 7 free cores, before admission and publication. With both threads of each core busy, expect 1.5 times as much.

## The kernel

Weights are the same bit for bit. The tweets are the 24,783 of Davidson et al., ten times over; nothing was tuned to them.

| Least / median ms | Synthetic | Tweets |
|---|---|---|
| Before | 61 / 75 | 68 / 76 |
| The canonical form from bit masks and a byte compress; words hashed eight at a time | 54 / 57 | 58 / 86 |
| And: constant item sizes, one horizontal sum for a text, scores from the block's flat lists, a bound before the sigmoid | 48 / 59 | 52 / 57 |
| A second session, on a busier machine: before; after | 87 / 102; 63 / 73 | 97 / 115; 68 / 78 |
| The same, compiled for Haswell | 90 / 104; 83 / 98 | 90 / 117; 88 / 101 |

- **The canonical form** had a loop over tokens, for the rule that joins single letters. An addition now carries each letter's bit through the gap after it, so only a pair of letters costs a branch. By itself
  that pass fell from 14 to 7 ms. `vpcompressb` needs AVX-512. Without it a branchless loop gives the same bytes, and the tests pin both.
- **Numba's `array.itemsize` is a run-time value**, so every address took a multiplication. Only the disassembly showed it.
- **Most records of label 0 are omitted by one comparison.** The error is below `exp(logit)`, and a lower bound of the draw's logarithm comes from its bits. That took the sigmoid's latency off the mispredicted branch.
- **No gain:** AVX-512 gathers (48 against 48 ms, on Intel too), and a huge page for the rows (70 against 71). The scores are now a third of the kernel, and bound by L1 misses.
- **Cached features were not built.** They now cost 14 ms to compute. As 18-bit values they are 50 MB more to read, verify, replicate and purge, which by estimate costs as much.
- **Reusing the previous job's decisions** would skip most scores. But after an erasure every weight differs a little, so no exact bound exists, and the decisions are derived from erased records.

## Checkpoints

`subword` marked every row of a slice of 2,000 records or more, so each checkpoint was the whole state. **Wrong guess**, in that code: that such a slice changes most rows. It changes 35%. One pass now
compares the state with a copy and compresses the changed rows. Every ninth checkpoint is whole, which bounds a load at 4 MB.

| For a shard | Before | After |
|---|---|---|
| Checkpoints: in memory, and later on the disk | 38 MB | 18 MB |
| The trainer's time for them, in one profile each | 24 ms | 25 ms |

So the gain is the store's and the disk's.

Marking rows in the kernel would cost about as much as the comparison: 6.5 million updates of a bitmap.

**Not built:** a checkpoint at fewer boundaries, because an erasure must replay only from its own slice. Nor a handover of buffers without a copy. With the smaller checkpoints it would save about 5 ms, and it
needs a protocol of ownership ([memory first](memory-first.md)). Mapped segments [gained nothing](job-data-path.md) once they were guarded, and an [overlay](purge-cost.md) would have to be assembled anyway.

## Costs that grew with the wave

With 500,000 tombstones in three runs, a job looked up every record in each run (11 ms, now 7: each user of a segment once, in a vectorized loop). It also copied and verified the origin of every tombstone
of the wave, to find its own. A run now keeps the shard indexes that it has read, at 2 bytes each, so that search takes 0.4 ms.

## Pipelined jobs

A job gave up the compute lock at each wait, and got it back in no particular order. With full shards in a pipeline, each of its three last waits could then last a whole later job. The lock now goes to
the earliest attempt, and its holder yields between slices. This follows from reading the code, and was not timed by itself.

## Result

`benchmarks/wave_recovery.py --profile medium --model subword --shapes adjacent uniform --no-verify-each-wave`, alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. No run broke a
promise. The new version also has the changes of the scheduler and of the acknowledgment, so the gain is not the job's alone.

| | 0.7.0 (251309f7) | f9a1de93 |
|---|---|---|
| **Recovery, the worse shape** | 2.33, 2.23, 2.00 s | **1.72, 1.76, 1.65 s** |
| Recovery, uniform | 1.93, 2.02, 1.70 s | 1.72, 1.54, 1.65 s |
| Purge, adjacent; uniform | 53, 41, 33; 34, 43, 37 s | 42, 47, 47; 44, 41, 44 s |
| Seconds that the CPUs waited for the host, in the whole run | 128, 53, 3 | 3, 11, 3 |

Only the third pair is free of the host's delays. **The target of 0.9 s is missed.** Vowpal Wabbit did not run beside it.

`experiments/wave_cpu.py --shards 12` ran on both versions at once, on the same four busy cores. For a shard, in four waves:

| CPU ms | 0.7.0 | After |
|---|---|---|
| Trainer | 161, 168, 146, 135 | 142, 155, 159, 120 |
| Store | 42, 67, 40, 36 | 29, 66, 29, 26 |

That is 5% in the trainer, much less than the kernel's gain alone would give, and I have not explained the difference. Run one after the other under a changing load, they took 236 to 262 and 167 to 173 ms.
The job is still at more than twice its roofline. The interpreter takes 30 ms of it, with caches that each slice has emptied. The next step is one native call for a run of segments.

## What remains

Beside a kernel of 86 ms on the busy machine, a profile had: reading and verifying 14, the checkpoints 25, tombstones 15, and the merge of the last slice's new records 8. A job that retrains only
the last slice takes 15 ms, of which the kernel is 5 and no other step more than 2. It was left as it is, and so was compaction during an import.

## On a CPU without AVX-512

The machines of the medium runs are AMD EPYC with AVX2 and 512 KiB of L2 cache, so the kernel had been tuned on the wrong CPU. There the two compress steps ran one element at a time. They now permute eight, by the table that
already listed a byte's set bits. `experiments/job_cost.py --processes 24` on such a machine, once for each variant, with [row-wise segments](purge-in-place.md). Every variant gave the same digest.

| Least / median CPU ms | Kernel | Wave job |
|---|---|---|
| Before | 62.5 / 75.9 | 101 / 126 |
| **With the permutes**, in two runs | 58.7 / 66.8; 59.8 / 73.3 | 96 / 114; 100 / 123 |
| **And each segment scanned as soon as it is verified** | 57.5 / 65.2 | 98 / 112 |
| Not kept: prefetching the next record's rows | 65.2 / 74.6 | 100 / 124 |
| Not kept: marking rows in the kernel, in place of the comparison | 65.2 / 77.9 | 106 / 126 |
| Not kept: the rows in a huge page; the whole heap in huge pages | 61.4 / 70.9; 59.0 / 72.6 | 103 / 124; 95 / 123 |
| One process alone, with the permutes | 53.3 / 54.6 | 88 / 91 |

Equal code varied by 9 ms in the median, so only the first step's 3 ms of the least time is likely to be real. **Wrong guess:** that the small L2 cache would make a prefetch pay.

A job there is the kernel 62 ms, reading 9, scanning the rows 7, checkpoints 12 (comparing, copying, hashing, clearing), and 35 in steps of under 1.5 ms each.

### Where a medium wave's 1.5 s go

`experiments/first_wave.py` with its trace, in three waves of two runs:

| Part | Seconds |
|---|---|
| Until the first job starts | 0.09 to 0.15 |
| Six rounds of jobs, since 128 do not divide by 24 slots | 1.20 to 1.25 |
| From the last job's write to the recovery | 0.11 to 0.17 |

A job took 144 to 156 ms of CPU, and waited another 51 ms for a core. During a wave the trainers used 20 to 23 CPU-seconds, the predictors 5, the stores 3 to 4, the other roles 2, and the load generator about 3. That is 1.1 s of all 32 CPUs.
For 0.9 s, the trainers and stores may use 16 CPU-seconds together, or 125 ms for a shard where they take 190. The kernel is half of that. These steps remain, and **together they would not reach it**:

| Not built | Estimated gain for a shard | Its cost |
|---|---|---|
| Train on each segment as it is read | 5 ms, measured on the reads and scans alone, and a first wave's page faults | The chain of checkpoints must start before the slices' digests are known. |
| Hand checkpoint buffers to the store without a copy | 8 ms | A protocol of ownership, with a frozen trainer. |
| Checkpoints and features on idle cores in the last round | 60 ms of the wave, once | Threads that compete with predictions in every other round. |

A job of a wave of new accounts costs the trainer 19 ms and 35 wake-ups, and its three stores 11 ms and 100 wake-ups (`wave_cpu.py --newest-share`, on a busy Intel machine). Half of the stores' wake-ups are the waits of nine fsyncs, and the others the GIL and the thread pools.
A store now fills, reads and clears a buffer of up to 384 KiB on its event loop, which was not timed by itself. One file for a delta segment and its manifest would save a third of the fsyncs.

## The last comparison

`benchmarks/wave_recovery.py --profile medium --model subword --shapes uniform`, alternately on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run is the first wave after its import. All checks of the clients' history and the
record count passed. To save time, the recomputation of the scores and the audit were left out, and so were the other shapes. The new version has every change of this release, so the gain is not the job's alone.

| | 0.7.0 (251309f7) | c45747a2 |
|---|---|---|
| **Recovery** | 1.91, 1.94, 1.92 s | **1.33, 1.78, 1.42 s** |
| Purge | 44, 41, 46 s | 23, 24, 29 s |
| Prediction p99 in the wave | 11, 39, 20 ms | **36, 36, 43 ms** |
| Import until trained | 54, 43, 44 s | 47, 45, 49 s |
| Objects after the import | 26.6, 25.5, 26.0 GB | 26.9, 27.2, 26.9 GB |
| Seconds that the CPUs waited for the host | 12, 3, 2 | 1, 14, not separable |
| Vowpal Wabbit on all 32 cores, after each new run | | 9.5, 11.0, 8.1 s |

**The target of 0.9 s is missed**, and that of a third of Vowpal Wabbit is met. It read its text format with the 5-grams already computed, from memory (`benchmarks/peers/retraining_worker.py`). Its accuracy was not compared in these runs, and its
cache of hashed features was not timed. The predictions' p99 in the wave is higher in two of the three pairs, which I have not explained.
