# After a promotion, every trainer holds a whole wave in private memory

Status: fixed.

## Found by

The independent, model-run test of limits.

## How it showed

Once `default` was replaced, a wave of 8 million ids took each of three trainers to 1.8 GB. The manual allows 0.8 GB for a slot.

## Cause

The ledger lists each tombstone's shard only for `default`. A job of another ensemble therefore loads every tombstone, and the follower moved them to the node's shared files only 20 s later.

## Fix

A follower that would hold over 600,000 tombstones in private memory moves them to the files at once. One process of the node reads the wave, and the others map it. The trainers now peak at 0.6 GB.

Rejected: doing so for every large entry. That starts at 128 KiB, so the jobs of ordinary waves would wait for the disk.

## Cost

Above that count, the jobs of such a wave wait for one write of the files. A worker has no files, and a node whose disk has no room for them still uses private memory.

## Tests

`tests/services/test_tombstone_follower.py::test_wave_for_an_unlisted_shard_is_shared_through_files_at_once`
