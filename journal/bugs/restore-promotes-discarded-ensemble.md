# `--discard-unread` promotes the ensemble of the discarded history

If the metadata was lost, `restore --discard-unread` could promote the ensemble of the history whose records it discarded.

Status: fixed.

- **Found by:** the independent test of the restore fixes.
- **How it showed:** a cluster was founded anew beside one old disk, and served `default`. After a loss of its metadata, the restore promoted
  the old disk's ensemble `lost`, and reported no `previous_ensemble`. With the metadata, `default` stayed promoted.
- **Cause:** a store never writes the founding catalog, so the old `ensembles.json` remains. `plan_shards` ignores the catalogs of the
  disks only if the metadata is current.
- **Fix:** the restore ignores a catalog whose created ensembles have no object that it keeps, if one of them is no later than an ensemble whose objects it discards.
  A first attempt compared the catalog's revision with the unread attempt ids. Without an archive those follow the clock, so it dropped the cluster's own empty ensemble.
- **Cost:** an own ensemble without any object is dropped if it is older than a discarded one. A discarded ensemble without any object can still return.
- **Tests:** `tests/cluster/test_restore_discarded_catalog.py`.
