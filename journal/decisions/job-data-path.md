# The data path of a job

## Problem

A job cost about 90 ms of CPU even with 293 records, because every slice compared 2 MiB and had two files of its own. At
medium, a wave took 0.74 of Vowpal Wabbit's time on the same CPUs, against a target of 0.4. A slice over 2 GiB never
trained: its segment exceeded a frame, and the job held five to six copies of it.

"Quiet" figures are from an otherwise idle virtual machine with 32 AMD EPYC CPUs and one ext4 disk without a journal.
"Loaded" ones are from a machine of that type at load averages of 25 to 130. The scripts are in `experiments/`.

## Roofline

A medium shard has 236,000 records in 36 slices: 29 MB of segments, and 23 MB of checkpoints. With 28 processes at once,
its kernel takes 66 ms, against 43 ms alone, and every other step slows down alike.

| | Medium: 128 jobs, 32 CPUs | Full: 1,024 jobs, 16 x 8 CPUs | 300,000 records: 1,024 jobs, 12 slots |
|---|---|---|---|
| Kernel, for a job | 66 ms | 82 ms | 0.3 ms |
| Read, verify; gather, hash and write checkpoints (estimated) | 45 ms | 55 ms | 0.2 ms |
| CPUs beside predictions and stores | 27 | about 100 | 12 |
| Admission, and the last publication | 0.19 s | about 0.5 s | 0.1 s |
| Durable writes, all copies | 0.2 GB, 1,152 fsyncs | 0.1 GB and 576 fsyncs a node | 9,216 fsyncs on one disk |
| **Bound** | **0.72 s** | **1.9 s** | **The disk: 3.8 s at the 815 groups a second measured under load** |

## The design

- **Partitions by key range.** A segment covers a range of (slice, record hash), so small slices share one and a large
  slice has several. The file format did not change, and a restore still verifies a segment by its own contents. A
  digest for each slice's range was not needed: a shared segment has at most 1 MiB, which verifies in 0.2 ms.
- **Batches are sorted in windows** of 256 MiB, one pass over the batches each. Spilling to disk would create files that
  no sweep knows, and merging the batches in turn would rewrite the whole slice each time.
- **The kernel skips erased rows and marks the state rows that it writes**, in a 32 KiB bitmap. Models without that
  interface are compared as before, and get a slice of over 2 GiB in several calls.
- **Checkpoints are appended to a pack**, with a digest for each block of 256 KiB or more. A pack with any superseded
  bytes keeps its shard unclean until a rewrite has copied the rest. Tracking whether those bytes are really tainted was
  rejected, because a record can leave the shard between the job that superseded them and the erasure. The last
  checkpoint of a large job has its own pack, so ordinary ingest leaves none stale.

## Each change by itself

CPU time of one medium wave job among 28 at once, quiet, in two runs of `job_cost.py` with the cases in a fixed order.
Equal code varied by 4 ms. Run 1 read its segments, and run 2 mapped them.

| Variant | Run 1, ms | Run 2, ms | |
|---|---|---|---|
| The kernel alone | 66 | 68 | |
| **The job** | 148 | 146, 151 | |
| Comparing the state instead of marking rows | 168 | 172 | |
| Copying the remaining rows instead of skipping | 173 | 184 | A slower copy than the released one |
| A file for each checkpoint | 149 | 151 | The store's share is not included |
| Unaligned appends | 144 | 146 | Alone: 9.4 against 6.6 ms for 24 MB, loaded. No gain here |
| Verifying one segment at a time, not eight | 145 | 148 | No gain |
| Not adopted: `fallocate` before each append | 142 | 145 | |
| Not adopted: blocks of 4 MiB | 158 | 159 | |
| Not adopted: a full checkpoint at every ninth boundary only | 121 | 119 | |

A job on 300 records takes 3.9 ms alone, and 4.9 ms with new records. One that adds 16 records to a medium shard takes 13 ms.

| 300,000 records in 1,024 shards, `first_wave.py`, one run each | Wave, s | Import, s | Objects, MiB |
|---|---|---|---|
| Released (earlier measurements) | 8-13 | 63 | about 2,500 |
| Packed layout and sparse models, quiet | 7.6 | 10.9 | 480 |
| And one call for the segment, the model and the manifest, quiet | 7.3 | 7.3 | 480 |
| And up to eight tiny jobs assigned at once, quiet | 5.2 | 9.5 | 434 |
| The same on a file system in memory | 4.5 | 6.7 | 468 |
| And one computing job at a time in a trainer, quiet | 5.3 | 10.1 | 480 |
| **And native file calls in the stores**, quiet, two runs | 2.7, 2.7 | 11.7, 7.1 | 480 |

**Wrong guess: that fsync was the limit there.** Without a disk the wave was hardly faster. Each store used one full core,
and its threads queued for the GIL after every system call. A trainer's eight job threads did the same: a job took 21 ms of CPU instead of
5. Pipelined jobs therefore hold one lock while they compute (10 ms a job), and a store writes or deletes a group in one native call.
That call needs Numba, which costs a store a second and 120 MB, so only a store with 64 shards or more loads it.

**Patches.** On 16 machines, the purge of a wave took about 80 s, bound by sending each rewritten segment to two owners. A
rewrite now sends runs of the old segment and the bytes between them: 12% of the size, for 310 instead of 234 ms of the
trainer's CPU (loaded). Its effect on separate machines was not measured here.

**One slice of 2.2 GB** (`large_slice.py`, loaded): trained 112 s after its ingest, an erasure purged in 15 s, and audited
in 11 s. The trainer peaked at 1.27 GB. The passes over the batches grow with the square of their size.

## Built and not adopted

`kernel_variants.py`, loaded: training a medium shard and gathering its deltas takes 53.6 ms with a call for each slice.

- **One kernel call for a run of slices:** 52.1 ms. It would need a second training loop for pacing, progress and full
  checkpoints, for 1% of a job.
- **Cached features:** 35.7 ms. They take 23.5 MB beside 19.1 MB of text, which raises the disk use from 2.9 to 4.1 times
  the text, and every purge would rewrite them.
- **Mapped segments** (commit `17bd869`). A plain mapping took 134 against 148 ms in run 1. But a mapping shows later damage
  to its file, and an unreadable page raises SIGBUS. With guards for both it took 146 against 135 ms in run 2, and in a
  medium wave both took 198 ms of CPU a job. Wrong guess: that the copy cost a tenth of a job. It was removed again.
- **Cheaper checkpoints.** A slice changes 55,000 to 115,000 rows whose values do not compress. The only smaller
  description is each record's gradient, and loading that featurizes the earlier slices again, so it is a replay and
  not a checkpoint. It was not built; the variant with every ninth boundary bounds its gain at a fifth of a job.

## Result

The first uniform wave after a medium import, by `first_wave.py`, which checks no promise. One run each, on different
machines. Vowpal Wabbit took 2.77 and 2.98 s on the first, and the kernels alone 0.38 and 0.40 s.

| Commit | Slots | Wave, s | Over Vowpal Wabbit | Prediction p99, ms | Import and training, s |
|---|---|---|---|---|---|
| `c4b10d4` | 28 | 1.57 | 0.55 | 12 | 49 |
| `17bd869` | 32 | 1.37 | 0.48 | 48 | 55 |
| `dceed4e`, with and without mapping, on a contended host | 28 | 2.22, 2.29 | | 136, 114 | 63, 43 |

In the last row the CPUs waited 26 to 51 s for the host, against 2 to 8 s in the others. No peer ran beside it, so it
does not exclude a regression. [Later runs](release-comparison.md) do.

**The target of 0.4 is missed.** Of the 1.37 s, 0.12 s pass before the first job and 0.08 s after the last write. The
trainers used 23.8 CPU seconds, the other roles 8.0, and 8.2 were idle. A job takes 156 ms against a roofline of 111.
Most of the difference is Python and NumPy for each segment and slice, with cold caches. The next job is also assigned
about 130 ms before it can train, which unbalances the last round.

**1.5 s for 1,024 tiny shards is missed.** Each of the three stores is still busy for the whole 2.7 s, and the
controllers use 1.5 CPU seconds. The next steps would be one file for a model and its manifest, and one call for several
jobs.

Copying a medium shard for a backup took 41 ms of CPU against the released 26, because it hashed everything once more.
The copy now reuses the verified digests, but the loaded machine could not resolve the gain (39 and 85 against 26 and
31 ms). Export and audit were within its noise.
