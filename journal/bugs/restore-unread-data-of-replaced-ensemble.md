# The merge of unread data deleted it if its ensemble had been replaced

If an ensemble was deleted while a disk held unread records of it, `restore --from-disks` merged none of them, and the next start swept them.

Status: fixed.

## Found by

The independent, model-run test of backup, restore and recovery, on release 0.3.0.

## How it showed

A disk returned after a restore with the only copy of 200 records of `second`. After `third` had replaced that ensemble, the merge recovered
0 of 200 without a warning, and their files were deleted.

## Cause

The store overwrote the only catalog that had the ensemble's specification. The restore took every segment of a deleted ensemble for
superseded, and recorded the disk as read.

## Fix

A store appends each ensemble that leaves its catalog to `deleted-ensembles.json`. Unless some ensemble is known to be complete, a restore
brings back every deleted one that still has objects, as a source of copies. If it has no specification for one, as after a deletion by 0.3.0,
those segments stay unread and are listed in `unread_keys`.

The test then showed an older mistake: once any disk had been replaced, a key stayed in `unread_keys` although a later restore had merged it.

Rejected: refusing the deletion, since the disk may return after it. Also rejected: leaving the old catalog in place while records are kept,
since a restore from that disk alone could then not read the new ensemble.

## Cost

One small file on each node, which grows by one specification for each deleted ensemble. The operator deletes the returned ensemble again.

## Tests

- `tests/system/test_partial_rollbacks.py::test_restore_merges_the_unread_data_of_an_ensemble_that_was_replaced_since`
