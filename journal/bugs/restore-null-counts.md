# An erasure directly after a restore never gets its counts

After a restore with two ensembles, an erasure that arrived before the copy jobs had ended kept null counts, and a receipt without shards.

Status: fixed.

## Found by

A run of the fault harness, and again the independent test of suspected bugs, run by a model.

## How it showed

`matched_records` stayed null although no record was lost. After waiting for `is_settled` it was 2.

## Cause

The leader rightly marks the counts of each new erasure as partial while the promoted ensemble awaits copies.

## Fix

The restore runs those copy jobs itself, and merges their batches before its commit. An unpromoted ensemble still gets its copies after the start, and cannot be promoted until then.

Taking the highest count of any ensemble was rejected, because each can have records that the other lacks. Delaying the retrain would keep shards out of the vote for a whole build.
A first version did not count the filled ensemble as complete, and filled it for ever.

## Cost

Such a restore writes the records as batches, and the promoted shards a second time. Neither the time nor the space was measured at scale, and the check of free space omits them.

## Tests

- `tests/recovery/test_shards.py::test_first_erasure_after_a_restore_without_the_ledger_has_counts`
- `tests/training/test_shard_restore.py::test_filled_shard_has_the_union_of_both_ensembles_and_counts_it_for_a_later_erasure`
- `tests/cluster/test_ensemble_restore.py::test_restores_keep_every_ensemble`
