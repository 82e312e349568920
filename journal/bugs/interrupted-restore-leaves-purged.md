# A restore that is interrupted after its commit leaves erasures `purged` beside old objects

Status: open.

## Found by

It remained after [the fix for a failed deletion](restore-leaves-purged-beside-undeletable-object.md).

## How it showed

In a test only. A disk predates a purge, and the restore ends between its commit and the deletion of the old objects, or before it has recorded that deletion's failure.
The erasure is `purged`. The stores' first sweep deletes such an object, unless it cannot be deleted.

## Cause

The restore [may delete records only after its commit](../../tests/recovery/test_deletion_order.py), and that commit already has the erasures as `purged`.

## Why it remains

No fix was written. The first commit could reopen every purged erasure, and a second close them after the deletion. Every restore would then write the whole history of erasures into the control state,
whose size was not measured with a large ledger. Repeating the restore repairs it.

## Tests

- `tests/cluster/test_restore_old_objects.py::test_erasure_is_not_purged_after_a_restore_that_ends_between_its_commits`, which is expected to fail
