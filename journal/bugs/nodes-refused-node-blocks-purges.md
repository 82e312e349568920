# A node that is refused for its plug-in blocks every purge

A new node without the promoted plug-in exited only after its store had joined, so later erasures stayed `retrained`.

Status: fixed.

## Found by

The independent check of the fixes of the leader and of plug-ins. It was a regression of the fix in
`bug-models-plug-in-of-wrong-ensemble.md`, and was in no release.

## How it showed

The fourth node exited with 1, but health showed `store_down`, and purges waited until `remove-node`.

## Cause

A node that lacks the founding plug-in asked the leader whether that is still promoted only after it had started its processes.

## Fix

An empty node that has found a leader asks before it records itself in its data directory, so a repeated start is refused in the
same way. In the original script, the cluster now keeps three nodes, and the erasure is purged.

A first attempt took any error for a refusal, and asked with an empty model version. An existing test showed that it refused a
node whose ensemble was deleted.

## Cost

One more request at such a start. If the leader does not answer then, the node starts and asks later, and may need `remove-node`.

## Tests

- `tests/system/test_plug_in_versions.py::test_empty_node_without_the_promoted_plug_in_is_refused_before_it_joins`
