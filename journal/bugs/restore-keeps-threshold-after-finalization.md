# After a restore by 0.8.0, a change of the catalog makes its threshold outrank a later backup's

Status: fixed.

## Found by

The independent, model-run test of the restore fixes.

## How it showed

Release 0.8.0 restored a backup with the threshold 0.3. After `finalize-upgrade`, a restore of a later backup with 0.6 kept 0.3, without a warning.

## Cause

Any change of the catalog stores the revisions that a catalog of 0.8.0 only implies. A restore's own revision was discounted only while it was implied.

## Fix

No request can get a recovery's revision, so such a revision is discounted whether it is stored or not.
Treating two equal revisions as implied was tried first. It lost the settings that an earlier restore had taken from a later backup of 0.8.0.

## Cost

None is known.

## Tests

- `tests/recovery/test_ensemble_settings.py::test_later_backup_repairs_the_threshold_that_a_restore_of_the_previous_release_has_kept`
