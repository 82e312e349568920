# A restore with current metadata leaves a purged user's models on an old disk

Status: fixed.

## Found by

An independent test of the `s3` store with four nodes.

## How it showed

One disk returned to a copy from before a purge, and `restore --from-disks` read it with the others. The erasure stayed `purged`, while that disk held 6 models and 5 checkpoints from before it, until its store's first sweep. Nothing was served from them.
Release 0.8.0 has this for checkpoints. The nodes' copies of models added the rest.

The same happened with the default store if the disk had such files and none of the user's records, and for the records themselves with `--discard-newer-records`.

## Cause

A restore reopens a purge if the metadata is old, or if it reads an erased record. With `s3`, a node holds no record.
It [deleted the objects that it cannot compare with the ledger](restore-old-disk-keeps-checkpoint.md) only if the metadata was lost, as if current metadata dated every disk.

## Fix

Every restore deletes those objects. The first sweep would delete the same ones.

The first version deleted them all before the commit. The independent, model-run test of it lost 1,254 of 3,000 records: a restore with `--discard-newer-records` deleted them although another, without that flag, had overtaken it.
A restore that was killed in those deletions and repeated also lost a quarter of its checkpoints. So the deletions now follow the commit. Only without the metadata do models and checkpoints still go before it.

Rejected: reopening the purges if a disk has an unreferenced checkpoint. A key does not show whose data it has, so that [changes every receipt](restore-changes-purged-at.md).

## Cost

Every restore waits for those deletions. One that is killed after its commit leaves the rest to the first sweep.

## Tests

- `tests/cluster/test_restore_old_objects.py`
- `tests/recovery/test_deletion_order.py`
