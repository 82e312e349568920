# `--discard-unread` promotes the ensemble of the discarded history

If the metadata is lost, `restore --discard-unread` can promote the ensemble of the history whose records it discards. No other record is
lost. Promote the previous ensemble again, after creating it if it is gone.

Status: open.

- **Found by:** the independent test of the restore fixes.
- **How it showed:** a cluster was founded anew beside one old disk, and served `default`. After a loss of its metadata, the restore promoted
  the old disk's ensemble `lost`, and reported no `previous_ensemble`. With the metadata, `default` stayed promoted.
- **Cause:** a store never writes the founding catalog, so the old `ensembles.json` remains. `plan_shards` ignores the catalogs of the
  disks only if the metadata is current.
- **Fix:** none yet.
- **Tests:** `tests/cluster/test_restore_catalog_of_late_disk.py`.
