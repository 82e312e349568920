# After a restore, a receipt can say "No records matched" for an ensemble that was reset

If an ensemble whose training had failed was promoted during an erasure, the cluster was restored, and the previous ensemble was deleted before
that erasure was `retrained`, the erasure reported 0 records. The user stayed erased.

Status: fixed.

## Found by

The independent check of the fix for [the counts of an ensemble that was reset](receipts-reset-ensemble-counts-zero.md).

## How it showed

The steps of that bug, with `restore --from-disks` between the promotion and the deletion, gave a user with five records `matched_records` 0
and a receipt of `format_version` 2.

## Cause

`_create_shard_record` in `recovery/commit.py` does not keep `reset_sequence`. The deletion is then allowed, drops the restore's results for
the deleted ensemble, and does not set `has_partial_counts`.

## Fix

A deletion that drops counts which no other ensemble has sets `has_partial_counts`. The first fix counted every restored shard as reset,
which [blocked the deletion of a hung ensemble](restore-blocks-deletion-of-hung-ensemble.md).

## Cost

Such an erasure has no counts.

## Tests

- tests/system/test_reset_after_restore.py::test_erasure_is_not_unmatched_after_a_reset_a_restore_and_a_deletion
