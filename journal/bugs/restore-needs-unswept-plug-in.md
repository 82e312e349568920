# A restore without the metadata needed the plug-in of a deleted ensemble

If a node was down while an ensemble was deleted, and the metadata was then lost, `restore --from-disks` failed without that ensemble's plug-in, also with
`--discard-unread`.

Status: fixed.

## Found by

The independent test of backup and restore.

## How it showed

One of three nodes was killed, an unpromoted ensemble was deleted, and its plug-in was uninstalled. After the loss of the metadata, the restore exited with
"model.name 'removable_plug_in:ByteModel' cannot be imported", which does not name the deleted ensemble. Release 0.5.0 restores all 211 records in the same case.

## Cause

Since [an earlier fix](restore-deletes-unread-ensemble.md), segments outside the newest catalog count as unread unless the metadata is current.
`_add_deleted_sources` then returns their ensemble to the catalog, and `Restoration.restore_cluster` loads the model of every ensemble in it. No flag of
`--from-disks` omits that ensemble.

## Fix

With `--discard-unread`, segments outside the newest catalog are deleted if one of its ensembles is complete. Without the flag, the refusal names the deleted ensemble and the flag.

The stores' copies of the skipped attempt ids could tell unswept segments from unread ones without a flag. That was rejected: the copy of a store that was down is stale, and
a wrong decision deletes records.

## Cost

In this case the restore needs the plug-in or the flag. Release 0.5.0 needed neither, and deleted unread records.

## Tests

- `tests/cluster/test_restore_unswept_ensemble.py::test_restore_needs_no_plug_in_of_an_unswept_ensemble`
