# A purge clears rows in place

## Problem

With [overlays and holes](purge-cost.md), a purge of 49 users from a production shard wrote 23 MB the first time and 40 MB in a series, against a target of 20. The medium wave's purge took 41 to 47 s, and steady erasures
had a purge p99 of 132 s. A shard's purge cost 350 ms in the trainer and 300 ms in the stores, almost whatever it removed: the trainer decoded, encoded and compared each Parquet file, and its compressed columns changed throughout.

## Roofline

A record that is stored in training order lies in a page of its own, so the bound is one page for each erased record: 0.7 MB a copy for 49 users, and 4.6 MB for the medium wave's 390. Each new digest needs
one pass over the segment in the trainer and in each store, which is about 10 ms each for a shard.

## Options

| Option | Pages for a record | Verdict |
|---|---|---|
| Parquet without compression, cleared in place | About 9 | Not built. By estimate 14 MB for 49 users, but in 900 operations a copy, which on a standard volume is slower than whole segments. |
| One stream of texts, and one of all other fields | 2, and the user filter | Not built. A job would not copy the texts, and a purge would take 1.5 times the operations. |
| **Rows, cleared in place** | 1, and the user filter | Chosen. |
| A mask in the manifest, with mutable segments and no rewrite job | The same | Not built. Repair, old disks, pins and restores would all need to know which mask a copy has. |
| Records clustered by user across slices | 0.3 | Not built. A job that trains only the last slice would read the whole shard, or need a second layout. |

**Wrong guess** of the earlier entry: that writing in place needs a redo log of its own, and mutable objects. The overlay already is such a log, and the sweep already knows when the old object has no reader. After the overwrite the base is
the new object bit for bit, so it takes the overlay's name. That deleted the holes, the literals, the binary diff, and the growth in a series.

## What it costs

- Segments are 11% larger (31.9 against 28.7 MB for a medium shard), because ids are not compressed. Long ids of users with many records cost more: by estimate 40% with two UUIDs and 81 bytes of text.
- They no longer open with Parquet tools, which [was a goal](segment-format.md). An overlay had already ended that on the nodes' disks. In return, a search of the raw bytes finds every id.
- A train job copies the texts out of the rows, for about 6 ms a shard. Encoding a shard takes 70 ms less.
- A gap shows the size of its row, as an overlay's runs did. The minimum of a packed field is rounded, because it would otherwise be the exact date of one record.
- The disk must leave each sector old or new in a power loss. The three copies are cleared at the same time, so a disk that damages sectors could lose all three. [A log of the pages](../bugs/purge-overwrites-all-copies-at-once.md) has since ended that, and halved the gap.

A restore from the disks reads segments without a digest, and first took rows that a disk had zeroed or truncated for cleared ones. A segment therefore has its number of rows in unary, which clearing can lower.

## Bytes

`experiments/purge_bytes.py` runs real jobs on a shard of 293,000 records, and the store's code on a journaled ext4 on a loop device. The figures are that device's, over 12 purges in a row: megabytes times three, and the writes of one copy.
The store joins changed pages into one write if they are at most a gap apart.

| Users in each purge | Before: first; mean, MB | No gap: mean MB; writes | 8 KiB | 16 KiB | **32 KiB** |
|---|---|---|---|---|---|
| 1 | 2; 1.9 | 1.0; 37 | 1.0; 36 | 1.0; 35 | **4.7; 36** |
| 49 (production) | 23; 40 | 4.6; 308 | 5.3; 268 | 6.3; 242 | **8.1; 219** |
| 122 (large) | 32; 54 | 8.9; 562 | 10.8; 458 | 12.9; 406 | **18.2; 338** |
| 390 (medium) | 67; 85 | 18.5; 1,058 | 22.7; 819 | 30.0; 648 | **47.1; 429** |

With 32 KiB, the first purge of 49 users wrote 6.1 MB and the worst 13.4. A copy takes about 55 flushes, where the overlays took 129. The 4.7 is one sample of 45 MB, which I did not explain.
**On a standard volume the time hardly falls**: by its 3,000 operations a second, a copy needs 0.09 s for 49 users, 0.13 s for 122 and 0.16 s for 390.

I first chose 16 KiB, for fewer bytes. On `large`, one node's profiles then showed 40 and 60 s of clearing after two waves, which is about what its operations allow, and a medium purge without a gap took 39 s against 28.
So operations cost more than bytes on both disks. On `large` the slowest node took 136 s and lacked copies. A rewrite's write then queued behind the whole sweep, in the same threads, and counted with its objects' full size
against the store's limit. Either can make repair send whole segments to a disk that is already behind. Both are changed, but that they were the cause is a guess.

With large folios, `write_bytes` in `/proc/PID/io` counts a whole folio for each overwrite, and so shows no gain.
