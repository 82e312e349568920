# After a restore's failed deletion, an erasure is `purged` while a disk holds its text

Status: fixed. It remained after [a failed deletion no longer ended the restore](restore-fails-on-undeletable-object.md).

## Found by

The independent, model-run test of that fix.

## How it showed

One disk predated a purge, and its segment with the erased user had the immutable attribute. `restore --discard-newer-records` exited 1.
After the start, the erasure was `purged`, the health was `healthy`, and the segment had the text.

## Cause

A restore does not compare discarded records, checkpoints or models with the ledger. Only their deletion kept `purged` true, and its failure was stored nowhere.

## Fix

If that deletion fails, a second commit reopens every purged erasure, as the first does for those whose records the restore has found.
They are `retrained` until the stores have swept the old objects.

Rejected: reopening them in the first commit, which would change `purged_at` after every restore.

## Cost

After a failed deletion, every purged erasure returns to the control state until the sweep, and gets a new `purged_at`. That was not measured with a large ledger.
[An interruption between the two commits](interrupted-restore-leaves-purged.md) still leaves them `purged`.

## Tests

- `tests/cluster/test_restore_old_objects.py::test_erasure_is_not_purged_while_a_discarded_object_cannot_be_deleted`
