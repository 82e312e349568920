# The scrub of a large block of the archive costs an election, in every term

Through the second half of a flood of 500,000 erasures of one user each, the leader changed every 25 s.

Status: fixed.

## Found by

`journal/experiments/erasure_feed_flood.py`, with 500,000 erasures.

## How it showed

Each leader answered no probe for over 2 s, and a standby took over. The controllers had 1.6 to 3 GB each, with only 8,000 unfinished erasures. py-spy had the leader in `_collect_purge_times` and `_decode_file`.

## Cause

A block is 1,000 entries, however many erasures those have, and each erasure has three records. The scrub decoded all of a block's records into one list, and sorted them, on the leader's event loop. A term starts
its scrub at the newest block, so the next leader did the same. A compaction had the same shape, and wrote one file of all the records, which no later scrub could have read in parts.

## Fix

Both handle one file at a time, and pause after each for a time in proportion to its size. The scrub keeps only each erasure's time of purge. A compaction merges only small files, into files of about 512 KiB.

A file that an earlier release has compacted is still decoded at once, and so are a block's entries, which are opaque bytes until then.
