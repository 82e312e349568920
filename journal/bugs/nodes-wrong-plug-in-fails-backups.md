# A node with a wrong version of the unpromoted founding plug-in fails backups

A node started with another version of the plug-in of a founding ensemble that was unpromoted but not deleted. Backups then failed.

Status: fixed.

## Found by

The independent check of the fixes of the leader and of plug-ins. It was a regression of the fix in
`bug-models-plug-in-of-wrong-ensemble.md`, and was in no release.

## How it showed

Five of five backups failed, although two of three gateways had the right version. Health named the node.

## Cause

The start was refused only if the founding ensemble was promoted, but a backup needs the model of every ensemble.

## Fix

The start is refused until that ensemble is deleted, as the manual says.

A first guess was that a node which starts long before its peers is never refused. A retry for that was written and removed: its
test showed that such a node waits for its etcd member before it asks.

## Cost

The old plug-in must stay installed until the deletion. As in 0.3.0, a node's start checks the plug-in of no later ensemble.

## Tests

- `tests/system/test_plug_in_versions.py::test_start_is_refused_without_the_plug_in_of_the_unpromoted_founding_ensemble`
