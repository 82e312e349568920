# A backup failed if an ensemble was deleted while it ran

Status: fixed.

- **Found by:** a name in the notes of a lost branch.
- **How it showed:** `expunge backup` exited 1 with the 404 of the deleted ensemble, and kept nothing.
- **Cause:** the list of shards is that of the backup's start, and every one was required.
- **Fix:** the catalog of the backup's end decides. The files of an ensemble that it lacks are deleted. Each remaining ensemble was built
  before the start, so it has every record. Starting the backup again was rejected, since a large one takes hours.
- **Cost:** none. A backup still fails if the ensemble that is promoted at its end was not built at its start.
- **Tests:** `tests/cluster/test_backup_during_deletion.py`.
