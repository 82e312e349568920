# A restore on several machines needs the plug-in of a deleted ensemble

`restore --config FILE --from-disks` refused to run without the founding ensemble's plug-in, even after that ensemble was deleted.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

"model.name ... cannot be imported", and the cluster stayed down.

## Cause

Without `--data-directory`, which the manual omits, the command had no stored version of the founding model. It imported the plug-in, and took its version as the cluster's.
[An earlier fix](backup-restore-needs-deleted-plug-in.md) had left this case out.

## Fix

The restore takes the version [from the surviving disks](restore-changes-plug-in-version.md).

## Cost

None. The plug-in is still imported if no disk survives, and for a backup that holds the founding ensemble.

## Tests

- `tests/system/test_plug_in_versions.py::test_restore_without_a_data_directory_needs_no_deleted_plug_in`
