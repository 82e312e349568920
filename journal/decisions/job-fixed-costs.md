# A job's fixed costs

## Problem

On [`large`](large-time-breakdown.md), a uniform job with its trainer's event loop and its stores takes three times its kernel's CPU time. The target is 1.6.
With new accounts, the last jobs waited up to 1.3 s for a checkpoint on another machine.

The figures are CPU milliseconds for one shard of 244,000 records, on four vCPUs of a shared AMD EPYC (Zen 4) at load averages of 30 to 55. Equal code varied by 15%,
so two versions ran at the same time, and each function was timed without its callees (the median of 25 jobs of `experiments/job_cost.py --new-records 100 --batches 100`).
Its small batches are now partial copies, as on a large cluster.

## Where the time goes

Before the changes. The last two rows are from `experiments/wave_cpu.py` on three nodes without TLS.

| Step | ms | Of which bytes |
|---|---|---|
| The kernel | 63 | |
| 33 segments: read 30 MB, verify, scan | 14 | 10 |
| Match the tombstones, digest the slices, count the results | 10 | 2 |
| 36 checkpoints: compare, hash, copy and clear 18 MB | 13 | 7 |
| 100 batches: two reads and one Arrow message each | 9 | |
| Merge them into the last slice, write the delta segment, export the model | 6 | 1 |
| The trainer's event loop: about 12 calls | 7 | |
| Three stores: 9 calls, 9 fsyncs, one more copy of the checkpoints, and the sweep | 23 | 6 |
| **All, over the kernel** | **2.3** | **1.4** |

**The limit is 1.4**: the kernel and the bytes, given that every read is verified and every slice has a checkpoint. The target leaves 12 ms for everything else, which takes 56.
No single step of that takes 7 ms. Most is Python for each segment, slice, batch and call, often with caches that a kernel has just emptied.

## Each change

| Change | Before | After |
|---|---|---|
| A range of a batch is first sought in the partial copy, by three system calls without a buffered file | 6.5 | 3.0 |
| The merge sorts its sorted runs by a stable sort. NumPy's default took 1 ms for 6,800 sorted hashes | 3.7 | 2.3 |
| No NumPy reduction for a segment's header or a slice's bitmap, and no context manager for a descriptor | 5.4 | 4.0 |
| **A uniform job's thread, without the kernel**, in three pairs | **58, 53, 52** | **50, 48, 44** |
| **A job on the last slice, without the kernel** | **14.6, 18.0, 15.8** | **12.4, 13.9, 13.6** |

**A job with new tombstones no longer merges a delta segment into its base** merely to save later writes. With 70 new records for each job, one in 14 did that: it encoded 1 MB, and waited for three paced
writes of it. The shard's next job now does. This follows from the code, and was not timed in a wave.

## Checkpoints on another machine

A job that is moved away from a slow machine must read its checkpoints from that same machine. The 1.3 s match the read's timeout: 1 s, and 0.25 s for each MB. Each earlier full checkpoint could then cost another.

| Option | Cost | |
|---|---|---|
| Copy the last checkpoints to every owner | Up to 4 MB twice for each shard: 32 GB after each uniform wave of `large` | Not built |
| Run such jobs only where the checkpoints are | The wave waits for the slow machine instead | The scheduler prefers that already |
| Always recompute | 120 ms of CPU in place of 20, for every moved job | Not built |
| **Wait as long as recomputing takes, and then recompute** | At most twice the better choice | Chosen |

The timeout is twice the trainer's last measured retrain of that ensemble, and at least 0.25 s, so that a busy cluster does not multiply its own work. After one timeout, the job's other reads from that node fail at once.
A first version had one deadline for all reads, which also counted the job's own wait for a core between them. The rule applies only if the job's segments are local. A frozen store now costs a job 0.25 s and a retrain, where it cost 1.25 s and the same retrain (`tests/services/test_trainer.py`).
A store that would have answered after 0.3 s costs about 0.2 s more than before. The distribution on `large` is not known, so neither is the net gain.

## The purge, against 0.8.0

A wave's job was no slower than in 0.8.0: 1.81 times its kernel against 1.78. Its purge was, by two fixes.

| For a shard, in two waves | 0.8.0 | With the fixes | Now |
|---|---|---|---|
| The trainer, which checks that a cleared row leaves no value in the header | 82, 74 | 96, 104 | 78, 74 |
| Three stores, which verify each base after they have cleared it | 134, 127 | 172, 179 | 159, 150 |

Both checks stay. The first now skips the fields without bits, and a purge reads the sizes of the erased rows only. The stores compute each base's cost once, and clip the ranges in one step.
The direct reads of the scrub did not show in a wave's stores: 26 and 23 ms in 0.8.0, and 25 and 23 ms with them.

## Tried and dropped

| Variant | Before | After | |
|---|---|---|---|
| Train on each segment as it is read (`experiments/train_while_reading.diff`): the job, in two pairs | 104, 111 | 132, 115 | **Wrong guess:** that memory was the limit. Reads and scans were no faster, and the Python of each segment was about 40% slower, relative to the kernel, after a kernel call than in a loop of its own. |
| A second table of only the weights, 512 KiB, for the scores: the kernel | 58, 57 | 69, 74 | The third store of each update costs more than the smaller table saves. |
| Scalar sums of the 5-grams' weights: the kernel | 65, 61 | 79, 75 | |
| One Arrow stream for all batches of a job | 0.72, 0.58 | 0.50, 0.56 | Within the noise. |

## What stands in the way

| Not built | Gain, estimated from the table above | Its cost |
|---|---|---|
| Trainers write checkpoints into memory that the store owns | 5 ms | A protocol of ownership with a frozen trainer ([memory first](memory-first.md)), and memory files in place of the pool's blocks. |
| One call for the model and the manifest | 1.5 ms | A new request. |
| Checkpoints at fewer boundaries, or only after the wave | 15 ms | A promise: an erasure replays only from its own slice. |
| The whole job as native code, from the manifest to the report | 25 ms | A second implementation of reading, matching and checkpoints, on which every erasure depends. |

Even the first, the second and the last together would leave about 1.7.

## On separate machines

In [the full run](large-time-breakdown.md#the-third-traced-run), a uniform job with its trainer and stores took 2.9 times its kernel, as in 0.8.0. With new accounts, recomputed checkpoints about doubled the kernels' small total,
and the last jobs still waited for slow machines. That run had no control, so the timeout's net gain remains unknown.
