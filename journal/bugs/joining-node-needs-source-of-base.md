# An empty node that starts while no leader answers needs the base's source

Status: fixed.

## Found by

The independent, model-run test of the project's stated limits.

## How it showed

The source was gone, and both peers had the base. The node exited.

## Cause

Without a leader's answer the node prepared to found a cluster, which fetches the base.

## Fix

If that fails and a peer's supervisor has a founded quorum, the node starts without the base, and its store downloads it.

## Rejected options

Waiting for a leader would deadlock where the leader needs this node.

## Cost

None.

## Tests

- `tests/system/test_bases.py::test_empty_node_that_starts_without_a_leader_does_not_need_the_source`
