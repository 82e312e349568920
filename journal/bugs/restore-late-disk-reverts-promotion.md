# A restore that merges a late disk promotes a deleted ensemble

If a rollback lost the creation of an ensemble and the cluster created none afterwards, a restore that merged a disk of the lost history undid every
promotion and deletion since the rollback (BK6).

Status: fixed.

## Found by

The independent test of the restore fixes.

## How it showed

After a rollback, the cluster promoted `second` and deleted `default`. `restore --from-disks` with a disk of the lost history promoted `default`.

## Cause

[The fix for a cluster that was founded again](restore-prefers-catalog-of-lost-history.md) ordered catalogs by `last_id` before their revision. Only a
creation raises `last_id`. No release had that order.

## Fix

The revision decides again. `last_id` only excludes the catalogs that cannot descend from that of the metadata.

## Cost

None beyond that of the earlier fix.

## Tests

- `tests/cluster/test_restore_catalog_of_late_disk.py`
