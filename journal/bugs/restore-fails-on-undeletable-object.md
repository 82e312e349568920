# One old object that cannot be deleted fails every restore

Status: fixed. A regression of [the deletion of unchecked objects](restore-with-metadata-keeps-purged-objects.md), in no release.

## Found by

The independent, model-run test of that fix, as an unconfirmed lead.

## How it showed

One old model had the immutable attribute, or the bucket answered its DELETE with 403. Each `restore --from-disks` exited 1 with only that error.
With the metadata, it had committed, but did not say so, printed no report and skipped its last steps. Without the metadata it never committed.

## Cause

The error of a deletion ended the restore, although the new state needs none of those objects.

## Fix

A failed deletion prevents no other step, and no other holder's deletions. The command then exits 1, says that the cluster can start, and names the object.

Rejected: exit status 0 with a warning. The object may hold the data of an erasure that is reported as `purged`.

## Cost

Without the metadata too, the cluster can now serve while such an object remains. The failing holder's other old objects stay until its first sweep.

## Tests

- `tests/cluster/test_restore_old_objects.py::test_restore_commits_and_names_an_old_object_that_cannot_be_deleted`
