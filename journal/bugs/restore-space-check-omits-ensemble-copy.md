# A restore of two ensembles passes its space check and runs out of space

A backup of two ensembles was restored with `--discard-newer-records` on a disk that was 40% full. The restore failed after it had invalidated the old state, so the cluster did not serve.

Status: fixed.

## Found by

The independent check of the fixes of the restore, run by a model.

## How it showed

`no room` at 85% of the disk. The next start gave `metadata_rolled_back` and 503. Release 0.3.0 finishes the same restore at 80%.

## Cause

A regression. Since [another fix](restore-null-counts.md), the restore itself copies the other ensembles' records to the promoted one: once as batches, and once as new shards.
The space check counted neither these nor the store's reserve. The store also kept room for compacting the batches, which no job ever does.

## Fix

The check counts the batches, the second copy of the promoted shards, and the reserve that each store reports. A restoring store applies the same small reserve to batches as to segments.
Skipping the copy would have let this restore succeed again. It was rejected, because the copy prevents wrong erasure counts and [superseded records](restore-ensembles-with-different-corrections.md).

The original script now gets a refusal at 40%, and the cluster serves as before. At 32% the restore succeeds, and ends at 96%, as estimated.

## Cost

Such a restore of two ensembles needs twice the free space that it needed in 0.3.0.

The check remains an estimate. By the code, it omits models and checkpoints that have one copy, and a copy that becomes necessary only when a shard is read and found damaged.
A restore may then still run out of space, and must be repeated with more. No such case was run.
A store also counts a write twice while it is in progress. That failed a first version of a test, which left 4 MB to spare for 16 MB of concurrent writes.

## Tests

- `tests/cluster/test_restore_free_space.py::test_restore_of_two_ensembles_counts_the_copy_to_the_promoted_one`
