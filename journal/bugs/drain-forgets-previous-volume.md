# `drain` declares a node's previous volume destroyed

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

A node had moved to another volume, so a purge waited. After its drain the erasure was `purged`, with the text on the old volume.

## Cause

`remove-node` forgets every directory of the name, and the drain sent its request.

## Fix

A drain removes only the current disk, and prints the problem of each previous one.

## Cost

None.

## Tests

- `tests/control/nodes/test_drain_checks.py::test_only_remove_node_forgets_a_previous_disk`
