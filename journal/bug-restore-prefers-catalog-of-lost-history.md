# A restore promotes the ensemble of a lost history

If a cluster was founded again on a bucket after the loss of its disks and its archive, a restore can promote the lost cluster's ensemble. It reports that,
but calls the running cluster's ensemble deleted, and advises deleting it. Promote that one again instead.

Status: open.

## Found by

The independent test of backup and restore.

## How it showed

The lost cluster had promoted `lost`. The new one promoted `current`, and had `unread_data`. `restore --from-disks --allow-lost-ledger` printed "Ensemble lost is
now served instead of current", and listed `current` among the deleted ensembles. With a backup and `--discard-newer-records`, it also promoted `lost`.

## Cause

`plan_shards` takes the catalog with the highest `Catalog.get_precedence`, which is a version. The versions of the new cluster start again, and the bucket
keeps every catalog of the lost one.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cluster/test_restore_catalog_of_lost_history.py::test_restore_keeps_the_promotion_of_the_running_cluster
