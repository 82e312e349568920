# With S3, an undone restore left records that purges did not reach

After a restore, a return to the snapshot from before it left the restore's objects in the bucket. Erasures became `purged`
while those objects held their text.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

35 s after `purged`, a segment in the bucket had the text, and the health was `healthy`, in two of two runs.

## Cause

The restore's epoch had not reached the archive, so the start saw no rollback. The stores took attempt ids above the leader's for
open attempts, which are not swept and block no purge.

## Fix

[The fix for later records on one node](sweep-later-records-of-one-node.md) covers it, with no further change. In a rerun of
the finder's script, the erasure stayed `retrained`, and the health reported `unread_data` with the restore that ends it.
After that restore, the erasure was `purged`, the bucket had none of its text, and the other 198 records remained.

## Cost

Purges wait for that restore.

## Tests

- `tests/control/test_skipped_attempts.py::test_objects_of_an_undone_restore_are_unread`
