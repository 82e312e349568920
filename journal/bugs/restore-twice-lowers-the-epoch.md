# Without an archive, a second restore of one backup can lower the versions

With `ledger_archive = "none"`, versions fall if a restored cluster is restored again, loses every disk, and is then restored from the first
backup. Take a new backup after each restore.

Status: fixed.

## Found by

The review of the fix for [repeated versions](restore-twice-repeats-versions.md), on the plans of the three restores.

## How it showed

The restores planned the epochs 33, 34 and 33.

## Cause

Nothing of the cluster survives but the backup, so the last restore cannot know of epoch 34. The clock orders versions only within an epoch.

## Fix

[Every cluster has an archive](../decisions/required-archive.md), so the restore in between leaves its epoch there. If that archive is lost too,
the limit below remains, and the manual states it.

An epoch from the date was rejected. There are 8,191 in all, so one would have to last for days, and restores within it would still collide.

No fix exists while every restore starts a new epoch. The last restore's epoch is a function of the backup and the clock alone, and must
exceed that of any series of restores in between, each of which takes a few seconds. Such a function uses up the 8,191 epochs within a day. A note in the
backup's directory would not help, because the restore in between need not read it.

## Cost

P3 does not hold across the last restore, and a client with a token from epoch 34 gets 503. That needs the loss of every disk and of the archive.

## Tests

- `tests/recovery/test_lost_evidence.py::test_second_restore_of_one_backup_follows_the_archive_of_a_restore_in_between`
