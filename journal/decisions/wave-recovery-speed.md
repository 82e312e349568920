# Wave recovery speed

## Problem

At the medium profile (30 million records, 128 shards, 16 slots, 50,000 accounts), a wave must recover in half the time
that Vowpal Wabbit needs to retrain the same shards offline, and in a tenth of scikit-learn's. The baseline, 008594a, took
4.1 to 4.2 s, against limits of 3.4 and 3.3 s.

Wall times are from an otherwise idle virtual machine with 32 AMD EPYC (Zen 5) CPUs and one ext4 disk without a journal,
which holds all four nodes. Its host has other tenants. CPU times of single jobs are from a loaded machine of the same
type (`experiments/job_cost.py`), whose speed varied by 2x, so they are given beside the kernel's time in the same run.

## Roofline

An adjacent or uniform wave erases 390 users of each shard, and replays nearly all 36 slices of 236,000 records.

| Step of one job | Volume | One core, measured alone |
|---|---|---|
| Read from the page cache | 29 MB | 3 ms |
| Verify (BLAKE3, 4.7 GB/s) | 29 MB | 6 ms |
| Decode, match tombstones, remove rows, digest the slices | one copy of 23 MB | 8 ms |
| Featurize and train | 19 MB of text | 28 ms |
| Checkpoints: compare, hash, write | 36 x 2 MiB compared, 26 MB written | 9 + 6 + 12 ms |
| **CPU** | | **72 ms** |
| Replicate the model, then the manifest | 0.5 MB x 3, two fsyncs a write | 2 x 3 ms of waiting |
| Report, prefetch, publish, dispatch | two commits of 5 ms | 10 to 20 ms of waiting |

The waits can overlap the next job. Eight jobs a slot then take 0.58 s, of which the kernels are 0.22 s. With 16
processes at once the kernels alone take 0.48 to 0.63 s, about 2.4 times as long, which puts the roofline at 1.4 s.
Admitting the ten requests adds 0.1 s. The disk sustains about 0.5 GB/s of durable writes for all three copies.

## Result

`benchmarks/wave_recovery.py --profile medium`, alternately, with every check passing. The first two pairs ran with
`--shapes new uniform` on one machine, and the third with all shapes on another. The new version is commit `1a7e068`.

| Pair | Baseline: new, adjacent, uniform | New version: new, adjacent, uniform |
|---|---|---|
| 1 | 1.48, -, 4.23 s | 0.94, -, 1.77 s |
| 2 | 1.68, -, 4.16 s | 1.02, -, 1.96 s |
| 3 | 1.63, 4.13, 4.11 s | 1.13, 2.29, 2.29 s |

| `benchmarks/peers/retraining.py`, 16 cores, one run | Beside pairs 1 and 2 | Beside pair 3 | Recovery / peer | Target |
|---|---|---|---|---|
| Vowpal Wabbit | 6.79 s | 7.64 s | 0.26 to 0.30 | 0.5 |
| scikit-learn | - | 32.6 s | 0.07 | 0.1 |
| Expunge's kernels alone | 0.48 s | 0.54 s | 3.7 to 4.3 | |

The cluster is not pinned. Its 16 trainers used 27 to 30 CPU seconds in a wave (baseline: 54 to 57) and the stores 5 to
6 (baseline: 27), beside 7 to 8 for the predictors.

## Each change

The switches were single waves in one cluster, and the same code varied by 0.3 s between waves, so smaller differences
are not evidence. A wave's CPU seconds were steadier than its wall time.

| Change | Gain by itself |
|---|---|
| A training index in the segment, row removal by runs, a two-pass tombstone lookup (`segment-format.md`) | Job in memory: 3.2 times the kernel before, 1.9 to 2.3 after. |
| The trainer reads local files, and fills checkpoint files that its store has reserved | Off 2.57 s, on 1.80 and 2.12 s. Store CPU 12.1 against 5.1 and 6.3 s. |
| A job announces its end, and the next is dispatched and reads meanwhile | The gap between two training loops fell from 59 to 3-7 ms. Off 2.00 s, on 1.80 and 2.12 s; earlier, off 3.29 s, on 2.83 and 2.34 s. No gain for new accounts. |
| A few new records go to a supplement, not into a rewritten 0.9 MB segment | New accounts: 1.27-1.40 s before, 0.89 s after. Measured together with the next two rows. |
| Jobs run on an owner of the shard's segments | Not isolated. With supplements, store CPU in a uniform wave fell from 8.8 to 5.1-6.3 s. |
| During a backlog, the job's own thread reads and writes | Trainer CPU 31.5 against 33.1 and 33.8 s. Wall time equal (2.32 against 2.34 s). |
| Nine slices are prepared in a row | Job in memory, interleaved: 107 ms for one, 97 for four, 91 for nine (kernel 46). |
| `chattr +T` on the objects directory | Creating a file: 67-152 us before, 18-19 us after. |
| Higher glibc mmap and trim thresholds | Not isolated. Page faults of a job: 600-2,900 before, 600-1,300 after. |
| A rewrite job queues one segment at a time | Ingest to vote p99 across a wave's purge: 14-27 s before, 6.3-7.9 s after (with supplements). |

The scheduler's restart rule changed in the same period (`scheduling.md`): the baseline ran 184 to 195 jobs in a wave,
and the new version 130.

**Reserved files and P8.** The store checks the attempt, indexes the keys and creates empty files, as for any write. The
trainer opens them without `O_CREAT`. After a sweep, a late trainer either fails to open the file or writes to an inode
without a name, whose blocks are freed when it closes the file or exits, like a model that a predictor still maps.

**File creation** was 21 to 30% of the stores' CPU samples. Without a journal, ext4 skips recently deleted inodes one by
one, and all shard directories shared their block groups. A file system with a journal should gain nothing.

## What failed, and worse runs

- Wrong guess: that the cluster would show the costs of a job measured alone. In a wave, the kernel takes 74 to 81 ms a
  shard, and every other step slows down alike. About 24 of the 32 CPUs are busy then, and wall time follows total CPU
  time. Helper threads therefore gain nothing in a wave; they are kept for a lone job.
- Wrong guess: that checkpoints were the largest gain left. Writing none but the one before the last slice saved 6 of 33
  trainer CPU seconds, and took 2.46 s against 2.34 and 2.83 s. All boundaries keep their checkpoint.
- Huge pages for the 2 MiB state: 47.3 against 48.3 ms. Not adopted.
- Packs of checkpoints were not built. An erasure in the middle of a pack would have to rewrite the part that it keeps.
- The first two changes alone gave 2.5 to 3.1 s, against 4.7 and 5.1 s for the baseline on that machine.
- While the host was contended, an intermediate version took 2.83 s. On the loaded machine, a quarter-size baseline took
  6.4 and 11.3 s.

What remains, in the trainers' samples: the interpreter 20%, BLAKE3 10%, file writes 5%, libc 5% and NumPy 4%. Compiled
kernels are over 40%. The next steps would be one kernel call for a group of slices, and a vectorized delta.

## The other targets at medium

| Measure | Target | Baseline | New version | |
|---|---|---|---|---|
| Import, durable | | 21-32 s | 15-16 s | |
| Import, durable and trained | 60 s | 49, 52, 58 s | 53, 39, 54 s | Met. The first training writes 11 GB durably. |
| Lone erasure back in the vote, p50 of 8 | 100 ms + twice the kernel, at most 175 ms | 246-287 ms | 140-167 ms | Borderline. The slowest of 8 took 400-540 ms. |
| The same, in the first seconds after the import | | 246-287 ms | 314-594 ms | Worse, and the slowest took 1.6 s. Not profiled. |
| Ingest to vote p99, with a wave of new accounts | 5 s | | 4.4-4.7 s | Met. A shard trains every 3.2 s. |
| The same, across the purge of a uniform or adjacent wave | 5 s | | 6.3-7.5 s | Missed: rewrites saturate the disk. |
| Purged after a wave | 120 s | 23-26 s | 18-21 s | Met. |
| Purged after a lone erasure, slowest of 8 | 10 s | 4.5-7.1 s | 4.0-7.0 s | Met, except one of 19 s, in a sample that ends where the wave starts. |
| Disk for each copy, over the raw text | 3 | 2.98 | 2.89 | Met: segments 1.51, checkpoints 1.35. |
| Audit of all shards, over the kernels alone | 1.5 | 2.0-2.1 s | 1.7-1.8 s | Missed: 3.3 to 3.6. |
| `expunge export` | | | 18.4 s | One run. Not tuned. |
| `expunge audit --records` | | | 13.8 s | One run. Not tuned. |

**The audit** now works one slice at a time, and SipHash runs 256 rows side by side (14.1 to 4.3 ms for the record hashes
of cached slices, 3.7 to 1.5 ms for ids). It still takes 2.7 to 3.5 times the kernel. Beside 30 ms of training, it reads
and verifies for 9 ms, decodes ids and dates from Parquet for 18, hashes for 14 and matches tombstones for 5. The
target leaves 15 ms for all of that, which only trusting the stored hashes would reach.
