# A restore drops thresholds, pins and promotions

Status: fixed.

## Found by

The independent, model-run tests of restores and of models.

## How it showed

After a start on empty disks, the restore of a plug-in's cluster lost its threshold, and served the backup's models under the pin of another file.
The restore of a later backup after an earlier one kept the earlier thresholds. If `default` had a threshold or a pin, it also deleted the promoted ensemble, or served a deleted one.

## Cause

A restore took one whole catalog. Thresholds and pins did not raise its `original_revision`, so the tie went to the higher `revision`, which an automatic pin or a restore raises too.
A restore also stored an `original_revision` of 0 as None, which made the restored catalog newer than every backup's.

## Fix

The catalog has, for each ensemble, the revisions of the last change of its thresholds and of the last `unpin`. Only those requests raise them, and a restore keeps them and merges each setting by itself.
Between two pins since the same `unpin`, the backup's wins.

The catalogs of 0.8.0 are repaired on reading. An `original_revision` that is the first version of an epoch can only be such a lost 0. A catalog without the new revisions counts its own `revision` for both,
which is also right after a leader of 0.8.0 has dropped the field in an upgrade. Against a backup that its ledger does not know, it counts 0 unless a user must have set its thresholds.

Rejected: letting thresholds raise `original_revision`, because a threshold that is set after a rollback would then undo the promotions of a later backup.

## Cost

About 25 bytes for each ensemble in the catalog. Thresholds that 0.8.0 has lost in a restore return if the later backup is restored before any other change of the ensembles, and must otherwise be set again.

## Tests

`tests/recovery/test_ensemble_settings.py`
