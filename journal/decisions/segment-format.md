# Segment format

[Row-wise segments](purge-in-place.md) have since replaced this format.

## Problem

A wave retrains every shard from its first slices, so every byte of a segment is read, verified and decoded once per
job. The training kernel needs only 35 to 60 ms for a medium shard, so the format can easily cost more than the
training. The opposite constraint is disk: three times the raw text, checkpoints included.

All figures are for one shard of the medium synthetic data (236,607 records in 36 slices, 19.2 MB of text, 81 bytes a
message), on one core of a shared 32-core machine. Its speed varied by 2x between runs, so compare within a table only.

## Encodings

Reading is the four columns that an erasure job needs: text, label, user hash and record hash. Best of 3 writes and of
5 reads. "Delta" is `DELTA_LENGTH_BYTE_ARRAY`, and the codec applies to the three string columns.

| Parquet settings | Write | Read | Size / raw text |
|---|---|---|---|
| PyArrow's defaults (dictionary, Snappy) | 140 ms | 41.6 ms | 1.60 |
| Plain, uncompressed | 15 ms | 6.7 ms | 2.02 |
| Delta, uncompressed | 34 ms | 9.3 ms | 1.75 |
| Delta, LZ4 | 81 ms | 14.0 ms | 1.58 |
| Delta, Snappy | 80 ms | 23.4 ms | 1.57 |
| Delta, Zstandard | 100 ms | 24.5 ms | 1.16 |

The defaults cost as much to read as the training itself. Uncompressed delta takes, in bytes a record: text 82.2, user
hash 16, record hash 16, record id 12.2, timestamp 8, user id 7.2, label 0.2. With the first checkpoint format (1.66)
that made 3.46 times the raw text.

Wrong guess: that LZ4 on the text was a cheap way to close the gap. It was committed, then measured by itself in nine
interleaved rounds: it saved 1.6 MB of 30.7 MB, and raised the median read from 16.6 to 23.6 ms. Much of its apparent
gain in the table had come from the id columns.

**Chosen:** delta lengths, uncompressed text, Zstandard on the two id columns, delta-packed timestamps. A retrain does
not decode the ids, unless the shard has a tombstone for a single record. Segments take 1.60, checkpoints 1.35
(`checkpoint-format.md`) and the model 0.03: 2.98 in all. Zstandard on the text would save about 0.4 more for about
15 ms a job. Natural language may compress differently from the synthetic words; that was not measured.

## Finding the affected slices

Verifying all segments of a shard takes 7 ms for BLAKE3 alone, before any read or decoding, while the last slice trains
in 2 ms. So each segment carries a user filter: 32 bits of each distinct user hash, sorted, with its own digest in the
manifest. A lone erasure fetches 36 small ranges, and then only the segments that it replays. A false positive costs
one segment read and cannot change the result, because rows are matched on all 128 bits.

The filter lies between the last column chunk and the footer, as Parquet's own Bloom filters do, so the segment remains
an ordinary Parquet file, and the filter is purged with it. Not built: filters in the manifest, which every job would
rewrite (up to 1 MB), or in separate objects, which would double the durable writes.

## Rejected without measurement

An additive set hash would let a job update a slice's digest from the erased rows alone, and save the 16-byte record
hash. But the seed is public, so a user could construct records whose hashes sum to zero. Erasing that user would then
leave the digest unchanged, and a checkpoint trained on the records would be reused.

## Revision: a training index, and supplements

Decoding Parquet and filtering were a third of a wave job (`wave-recovery-speed.md`). The figures are CPU times on one
medium shard with objects in memory, from different runs, so each is given beside the kernel's.

| Format | Kernel | Wave job | Rewrite | Size / raw text |
|---|---|---|---|---|
| Parquet as chosen above | 42 ms | 133 ms | 168 ms | 1.58 |
| Own columnar format, Arrow's filter | 46 ms | 117 ms | 67 ms | 1.63 |
| The same with packed integers, distinct user hashes and removal by runs (`experiments/columnar_segments.py`) | 46 ms | 136 ms (104 at best) | 81 ms | 1.47 |
| Parquet with a training index, and removal by runs | 28 ms | 53 ms | 107 ms | 1.49 |

The own format rewrites about twice as fast. It was rejected because the segments may be a user's only copy of the
records, and must open with standard tools.

**Chosen:** the texts lie in one uncompressed page, and an index before the footer holds their position, their lengths,
the labels and the hashes, so a retrain copies no text before it removes the erased rows. The hashes are no longer Parquet
columns. Each distinct user hash is stored once, and their sorted first words are the user filter.

Under live ingest, every job rewrote the last segment: 0.9 MB in three copies, 40 times a second, and 350 MB in a wave
of new accounts. New records now go to a second segment, the supplement, until it exceeds a quarter of the slice. That
share was not tuned.
