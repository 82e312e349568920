# `wait-secrets` omits a node that was paused before a failover and removed after it

Status: fixed.

## Found by

The independent, model-run test of the fixes to seats, claims and clones, on unchanged nodes in network namespaces.

## How it showed

A node was paused, the leader restarted, and `remove-node` removed the node. `wait-secrets` exited 0 about 20 s into the pause. The node resumed, and accepted a revoked token.

## Cause

With [the earlier fix](wait-secrets-forgets-paused-node.md), a new leader started the minute again only for nodes that were already removed. It never saw a predictor of the paused member.

## Fix

A new leader starts the minute for every member too.

## Cost

After the removal of a node that has long been dead, `wait-secrets` waits for the rest of the leader's first minute.

## Tests

- `tests/control/nodes/test_removed_nodes.py::test_node_that_was_paused_before_a_failover_and_removed_after_it_is_named_until_the_timeout`
