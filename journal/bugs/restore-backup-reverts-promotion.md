# Without an archive, a backup of a lost history promotes a deleted ensemble

With `ledger_archive = "none"`, the restore of a backup of a history that a rollback lost can undo the promotions and deletions of ensembles
since that rollback (BK6). The restore warns that another ensemble is served. Repeat those changes after it.

Status: fixed.

## Found by

The independent check of [the fix for a late disk](restore-late-disk-without-archive.md).

## How it showed

In two runs of two, `restore --backup --allow-lost-ledger` promoted an ensemble that had been deleted after the rollback. With an archive, it
stayed deleted.

## Cause

`plan_shards` in `recovery/shards.py` compares the backup's catalog by revision alone, and a rollback that no archive reveals starts no new epoch.

## Fix

The catalog of a backup is not chosen if it was last changed before that of the metadata. Its ensembles still supply their records.

## Cost

None. Without an archive, only the metadata and the clock can show which history is the later one.

## Tests

- `tests/cluster/test_restore_backup_of_lost_history.py`
