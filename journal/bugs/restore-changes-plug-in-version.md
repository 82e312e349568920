# A restore changes the cluster's plug-in version

`restore --config FILE --from-disks` on a machine with another version of the founding plug-in made that version the cluster's. Predictions changed, and nodes with the original version no longer started.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

Exit status 0 and `healthy`. A text that had label 1 got label 0.

## Cause

Without `--data-directory`, which the manual omits, the command had no stored version of the founding model. It imported the plug-in, and took its version as the cluster's.

## Fix

Each restoring store reports the version that its directory has stored, unless it was empty before the restore. If none has one, the restore takes that of the old metadata.
The existing check of every ensemble's plug-in then refuses another version, before anything has changed.

## Cost

One more field in a store's answer to a restore. If only a bucket survives, the version comes from [its copy of the identity](restore-from-bucket-changes-model.md), or else is the installed one.

## Tests

- `tests/system/test_plug_in_versions.py::test_restore_without_a_data_directory_keeps_the_plug_in_version`
