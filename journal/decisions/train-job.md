# The structure of a train job

## Problem

A job must find the rollback point, which needs the new digests of the affected slices, and then train. The data and the
machine are those of `segment-format.md`.

## Two passes against one

The first version updated every affected slice, kept the filtered tables, computed the whole chain and then trained.
With objects in memory, a wave job took 120 to 157 ms, against 33 to 49 ms for the kernel. One profile: training 46 ms,
Parquet 24, removing erased rows 15, comparing states 13, verifying reads 8, hashing writes 5, counting matches 4,
tombstone lookups 3.

Wrong guess: that page faults on the retained tables explained why decoding took twice its isolated time. The second
version extends the chain only to the first key without a checkpoint, loads, and then decodes, filters and trains one
slice at a time. Alternating runs of nine jobs each showed no gain:

| Version | Median, run 1 | Median, run 2 |
|---|---|---|
| Two passes, uncompressed text | 158 ms | 135 ms |
| One pass, LZ4 text (about 7 ms, since removed) | 160 ms | 136 ms |
| One pass, glibc's allocator in place of Arrow's mimalloc | 200 ms | 192 ms |
| The same, with glibc's trim and mmap thresholds raised | 156 ms | 144 ms |

A warm job had only 10 to 5,600 page faults. The allocator stays at its default. The one-pass version was kept for its
memory: an erasure job holds eight segments at most, whatever the size of the shard.

Removing 35 rows a slice by concatenating the runs between them took 5.6 ms a shard against 8.8 ms for Arrow's filter.
That did not justify a second code path.

## Current costs

Against three real stores in another process, at load averages of 45 to 60, so wall times are pessimistic. The ranges
are the medians of two runs.

| Operation | Wall | CPU of the job's thread |
|---|---|---|
| The kernel alone, 36 slices | 39-52 ms | 38-52 ms |
| Wave job | 241-335 ms | 179-185 ms |
| Lone erasure in the last slice | 40-47 ms | 8-11 ms |
| Fold of 20 small batches into the last slice | 70-91 ms | 24-25 ms |
| First fold and training (one sample a run) | 692-964 ms | 499-550 ms |
| Rewrite of all slices (one sample a run) | 315-411 ms | 210-235 ms |
| Audit | 206-221 ms | 180-183 ms |
| Encoding a batch of 500 records for 1,024 shards | 8-9 ms | 8-9 ms |
| Encoding a batch of 946,000 records for 1,024 shards | 675-787 ms | 669-779 ms |

The process peaked at 455 MB through the first fold, with the benchmark's own copies of the shard included.

The audit misses its target of 1.5 times the kernel by a wide margin: it takes 3.5 to 4.7 times. It trusts no stored
hash, so it decodes every column, hashes each id and each text again, and sorts, and this kernel is cheaper than those
steps. The small batch is 330 KB for 58 KB of records, because each shard's range is an Arrow message with its own
header. A custom row format would remove that, and was not built: such a batch is folded and swept within seconds.

The costs above are those of 008594a. `wave-recovery-speed.md` has the later changes, among them the removal
of rows by runs, which did pay as one kernel call for each column.
