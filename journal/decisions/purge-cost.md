# What a purge writes

[Clearing rows in place](purge-in-place.md) has since replaced this design.

## Problem

A purge of 49 users from a shard of 293,000 records wrote 100 MB over three copies, and the target is 20 MB. Those users have about 160 records, or 20 KB.
Records lie in the order of their hashes, so nearly each of the 35 segments loses a few. On a volume of 125 MiB/s, a node with 64 shards wrote for 51 s.

## Roofline

No write is smaller than a page, and a standard volume counts each operation as 43 KiB. Overwriting 160 scattered records therefore costs as much disk time as
7 MB in a row. So the bound is not 20 KB: it is about 60 ms for a copy, against 230 ms for whole segments. A design must be judged by operations as well as by bytes.

## Designs

`experiments/purge_designs.py` writes one copy of real segments in each design. A cell has the megabytes of three copies, and the milliseconds that one copy needs of a
standard volume (computed from its bytes and operations). The 49 users of this draw had 97 records.

| Design | 1 user | 49 | 122 (large) | 390 (medium) | What else it costs |
|---|---|---|---|---|---|
| Whole segments (0.7.0) | 7.2; 18 | 90; 229 | 107; 272 | 107; 271 | |
| **Overlays and holes** (chosen) | 1.1; 5 | 16; 66 | 29; 87 | 43; 109 | Two files for a segment, and 400 to 1,200 holes. |
| Zeroing uncompressed columns in place | 0.2; 7 | 8; 195 | 27; 396 | 48; 465 | A new format, 10% more disk, and a redo log. |
| Zeroing whole rows in place | 0.0; 3 | 1.2; 60 | 5.8; 178 | 13; 350 | The same, and no Parquet. |
| 256 files by user | 0.4; 1 | 19; 62 | 42; 133 | 85; 274 | Every job merges 256 files, and the newest slice needs a second layout. |

- **Wrong guess:** that writing in place would win. It writes the fewest bytes, and takes longer than whole segments from about 60 users on.
- **Batching** purges divides the cost of whole segments by the number of waves in a batch, and leaves that of one wave as it is. The rows above are also its figures:
  eight waves of 49 users in one batch cost 107 MB, or 13 MB each, but the first then waits for the eighth. Overlays gain from the same batching (43 MB for all eight, at best), so
  the scheduler's delay of purges stays as it is.
- Encrypting each user's records and deleting the key was not built. The records would stay on the disk, which P8 forbids.

## The design

A rewrite already sent each owner a patch: runs of the old segment, and the bytes between them. The store now keeps that form. It links the old file, and writes only what no whole
page of it provides. Objects, digests, manifests and the protocol are unchanged, so every segment format gains, and each store decides alone. No live byte is
overwritten, so no redo log is needed. When the sweep deletes the old object, it punches holes for all other pages, before it confirms its round.

- **The names carry the state.** `NEW~OLD` says that the base may still hold bytes of `OLD`, and `NEW~` that it does not. My first plan found shared files by their inodes. That
  fails on a disk that was copied without its hard links, and when repair replaces the old file: the erased bytes would stay for ever.
- **An overlay is built only on a trimmed base.** Otherwise a third version could keep the first one's bytes past its purge.
- **A base with another link is copied, not punched.** That covers a split segment, an abandoned attempt, a snapshot by `cp -al`, and a file system without holes.
- **The header has a checksum.** A damaged list of runs would otherwise keep the wrong pages.
- **One base only.** Each purge writes the earlier literals again, about 4 MB more each time. A chain of bases would avoid that, for more files in each read.

| Shortest run; largest share of literals | First purge of 49 users, MB | Mean of 12 in a row | Holes for a copy |
|---|---|---|---|
| 32 KiB; 1/3 | 37 | 57 | 113 |
| 16 KiB; 1/3 | 27 | 46 | 220 |
| 8 KiB; 1/3 | 21 | 39 | 381 |
| **One page; 1/3** | 18 | 36 | 560 |
| One page; 0.4 | 18 | 34 | 707 |
| One page; 0.5 | 18 | 34 | 846 |

## Result

The store's own code on a journaled ext4 with `discard`, on a loop device. The figures are that device's, so they include the journal; megabytes are times three.
The largest share was then 0.4.

| Users in each purge | Whole segments, MB | Overlays: first; mean of a series | Writes, discards and flushes of a copy: whole; overlays |
|---|---|---|---|
| 1 | 11 | 2; 1.9 | 20, 2, 10; 26, 22, 16 |
| 49 | 101 | **23; 40** (the files alone: 18; 34) | 124, 23, 83; 179, 317, 129 |
| 122 | 111 | 32; 54 | 136, 22, 92; 193, 588, 138 |
| 390 | 111 | 67; 85 | 137, 72, 92; 161, 467, 116 |

**The target of 20 MB is met by the files of a first purge, and missed by the device and by a series.** Of those 18 MB, 10 are the compressed ids, the dates and the packed lengths,
which change throughout. A volume that is mounted with `discard` and counts discards as operations gains little time.

The CPU time did not fall. A store needs the same for 49 users (101 against 98 ms a copy), and up to twice as much in a long series. The trainer still decodes and encodes each segment, for about
300 ms a shard, of which Arrow's Parquet writer takes 90. Only a writer of our own would avoid that.

**On a fast disk the purge is not shorter.** The medium wave erases 390 users of each shard, and its disk has no cap. With a share of 0.4 its purge took 41 to 47 s, against 33 to 53 s in 0.7.0, and 44 to 47
against 33 to 37 in the one pair that the host did not disturb ([the runs](job-roofline.md#result)). It was [already slower](wave-after-the-fixes.md) before the overlays, so their part is not known. But there they save only
40% of the bytes, for more holes and syncs. I therefore lowered the share to a third, so that more such segments are written whole. The medium wave was not run again, and no run has had capped disks.

`tests/services/store/test_overlays.py` crashes a store before each file operation. `experiments/overlay_power_loss.py` cut the power of an ext4 100 times during 754 purges: no confirmed
version was lost, and no purged record returned. A second run, on the final code, had 1,029 purges and the same result.
