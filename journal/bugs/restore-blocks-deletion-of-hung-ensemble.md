# After a restore, an ensemble whose training hangs cannot be deleted

If an unpromoted ensemble's plug-in hangs in the retrain for an erasure and the cluster is then restored, `ensemble delete` is refused, so
that erasure is not `retrained` or purged. This lasts until three of the shard's jobs have timed out, which takes at least 35 minutes.

Status: fixed.

## Found by

A reading of the fix for [the counts of a reset after a restore](restore-forgets-reset-sequence.md), reproduced by an independent test.

## How it showed

A plug-in hung on one record, and another user was erased. After a restart, the deletion of its ensemble succeeded. After
`restore --from-disks` it was refused, although the promoted ensemble had been retrained and never reset. The 35 minutes are computed from
the job timeouts of 300, 600 and 1,200 s, not measured.

## Cause

`_create_shard_record` in `recovery/commit.py` sets `reset_sequence` of every shard to the ledger's head. `delete_ensemble` in
`control/ensembles.py` then assumes that the promoted ensemble has counted no earlier erasure, and waits for the other one's counts until
its shard has `has_failed_training`.

## Fix

The restore itself has removed and counted the records in every ensemble, so no retrain adds to those counts. It no longer sets
`reset_sequence`, and the deletion does not wait. `drop_restored_results` in `control/erasures.py` sets `has_partial_counts` if the
remaining results sum to less than before.

## Cost

An erasure has no counts if only the deleted ensemble had counted its records, and the deletion comes between the restore and that
ensemble's retrain. Before, such a deletion waited.

## Tests

- tests/system/test_deletion_after_restore.py::test_ensemble_whose_training_hangs_can_be_deleted
