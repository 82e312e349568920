# A restore needs the plug-in of a deleted ensemble

`expunge restore` refused to run without the founding ensemble's plug-in, even after that ensemble was deleted.

Status: fixed.

## Found by

The developer who fixed the start of nodes without that plug-in, a model, by reading the other users of the founding model.

## How it showed

"model.name ... cannot be imported", before anything was changed.

## Cause

The restore imports the plug-in to learn its version, which is part of the cluster's identity.

## Fix

It takes the version from a backup without the founding ensemble, and with `--from-disks` from the data directory. Every restored ensemble's plug-in is still checked.
`--from-disks` with a data directory that no node has started in has no stored version, and still imports the plug-in.

## Cost

With `--from-disks`, a missing founding plug-in is reported later, together with those of the other ensembles.

## Tests

`tests/system/test_plug_in_versions.py::test_restore_needs_no_plug_in_of_a_deleted_ensemble`
