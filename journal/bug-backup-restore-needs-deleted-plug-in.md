# A restore needs the plug-in of a deleted ensemble

`expunge restore` refuses to run without the founding ensemble's plug-in, even after that ensemble is deleted.

Status: open.

## Found by

The developer who fixed the start of nodes without that plug-in, a model, by reading the other users of the founding model.

## How it showed

"model.name ... cannot be imported", before anything was changed.

## Cause

The restore imports the plug-in to learn its version, which is part of the cluster's identity.

## Fix

Take the version from the backup, or from the data directory.

## Cost

None.

## Tests

`tests/system/test_plug_in_versions.py::test_restore_needs_no_plug_in_of_a_deleted_ensemble`
