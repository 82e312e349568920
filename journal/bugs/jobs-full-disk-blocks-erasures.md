# On a disk that ingest has filled, erasures do not finish

After an import that nearly fills the disks, or in a shard larger than the reserve, the jobs of an erasure fail for lack of space.

Status: fixed.

## Found by

The independent test of the data path.

## How it showed

After an import of 93 MiB to disks of 140 MiB, six shards stayed dropped. With four shards on a full disk of 64 MiB, an erasure
stayed `retrained`.

## Cause

The reserve was fixed. But a batch stays until all its shards have copied it into segments, and a rewrite keeps a shard's old
segments until it commits.

## Fix

The reserve is at least the node's largest shard, and a batch must also leave room for a second copy of all the node's batches.
Committing a rewrite segment by segment would need less space, but would change how an attempt commits.

## Cost

Ingest gets `disk_full` earlier: one uninterrupted import can use half of the free space. A disk that an earlier release has
filled still needs more space. The reserve covers one rewrite, so concurrent ones can fail and be retried.

In a rerun, both erasures were purged. The first case's import was refused after 100,000 of its 600,000 records, although their
segments would fit: one of its requests is half of that small disk.

## Tests

- `tests/services/store/test_disk_reserve.py::test_accepted_batches_can_be_compacted`
- `tests/services/store/test_disk_reserve.py::test_shard_larger_than_the_fixed_reserve_can_be_rewritten`
