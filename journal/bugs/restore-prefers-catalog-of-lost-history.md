# A restore promoted the ensemble of a lost history

If a cluster was founded again on a bucket after the loss of its disks and its archive, a restore could promote the lost cluster's ensemble. It reported that,
but called the running cluster's ensemble deleted, and advised deleting it.

Status: fixed.

## Found by

The independent test of backup and restore.

## How it showed

The lost cluster had promoted `lost`. The new one promoted `current`, and had `unread_data`. `restore --from-disks --allow-lost-ledger` printed "Ensemble lost is
now served instead of current", and listed `current` among the deleted ensembles. With a backup and `--discard-newer-records`, it also promoted `lost`.

## Cause

`plan_shards` takes the catalog with the highest `Catalog.get_precedence`, which is a version. The versions of the new cluster start again, and the bucket
keeps every catalog of the lost one.

## Fix

A catalog of the disks or the bucket with a lower `last_id` than the metadata's cannot be the newest. That id never decreases within a history, and
[follows the clock](ensemble-reuses-id-of-unread-data.md). A backup still competes by its revision. Ordering all catalogs by `last_id`
[undid promotions](restore-late-disk-reverts-promotion.md).

Always preferring the metadata was rejected: after a rollback without an archive, it would undo the promotions that only the bucket knows.

## Cost

The lost history still wins if the new cluster has lost its metadata too. It also wins if that has changed no ensemble, as a run confirmed, but its promotion is then the last that anybody made.
A lost history that was restored once has higher ids. It loses nevertheless, by the time of the last change, and the test has that case.
The report names the change of the promoted ensemble.

## Tests

- `tests/cluster/test_restore_catalog_of_lost_history.py::test_restore_keeps_the_promotion_of_the_running_cluster`
