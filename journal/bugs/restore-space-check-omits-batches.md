# A restore's space check omits uncompacted batches

After a crash just behind a large ingest, a restore on a nearly full disk passed its space check and failed halfway. The cluster then did not serve until the restore was repeated with more space.

Status: fixed.

## Found by

The independent check of the fixes of storage, run by a model.

## How it showed

With 16 MB in batches and 14 MB free, the restore failed with `no room`, and the next start gave `metadata_rolled_back`.

## Cause

The estimate read only manifests, and a restore also writes the records of batches as segments.

## Fix

Each store reports the sizes of its batches, and a shard's estimate includes an even share of those that it has not compacted.
The metadata says which those are. Without it, they are the batches that are later than the shard's newest manifest.

## Cost

One more field in a store's answer to a restore. The check remains an estimate: it counts duplicates and erased records in batches, and assumes that a batch is spread evenly over the shards.

## Tests

- `tests/cluster/test_restore_free_space.py::test_restore_counts_the_records_of_uncompacted_batches`
