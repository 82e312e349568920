# Without an archive, a second restore of one backup repeats versions

With `ledger_archive = "none"`, two restores of one backup onto empty disks use the same version numbers for different models.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

Versions fell after the second restore, and one version gave two scores. With an archive, neither happened.

## Cause

The new epoch is computed from the backup alone, because nothing of the first restore survives.

## Fix

None was built. Only the clock differs between the two restores. An epoch from the date is too coarse, since there are 8,191 in
all. An offset from the clock within the epoch could work, but an archive that is added later reserves its versions from that same range.

## Cost

P3 does not hold across the two restores. An archive, which is the default, prevents it.

## Tests

- `tests/recovery/test_lost_evidence.py::test_second_restore_of_one_backup_without_an_archive_has_later_versions`
