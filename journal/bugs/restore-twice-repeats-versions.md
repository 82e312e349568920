# Without an archive, a second restore of one backup repeats versions

With `ledger_archive = "none"`, two restores of one backup onto empty disks use the same version numbers for different models.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

Versions fell after the second restore, and one version gave two scores. With an archive, neither happened.

## Cause

The new epoch is computed from the backup alone, because nothing of the first restore survives.

## Fix

Only the clock differs between the two restores. Without an archive, the first leader after a restore therefore skips to a version that
rises by 1,000 for each second of the date, within the same epoch. An eighth of the epoch stays free for an archive that is added later.

A first attempt had the restore itself commit that version. A start recognizes a completed restore by the first version of an epoch, so it
would have asked again about an archive that the operator had told the restore to ignore.

[One case](restore-twice-lowers-the-epoch.md) remains, in which versions fall but do not repeat.

## Cost

The order of the two restores' versions depends on the clocks of their leaders.

## Tests

- `tests/system/test_reported_facts.py::test_second_restore_of_one_backup_without_an_archive_serves_later_versions`
