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
- The disk must leave each sector old or new in a power loss. The three copies are cleared at the same time, so a disk that damages sectors could lose all three.

A restore from the disks reads segments without a digest, and first took rows that a disk had zeroed or truncated for cleared ones. A segment therefore has its number of rows in unary, which clearing can lower.
