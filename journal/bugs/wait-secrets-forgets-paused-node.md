# `wait-secrets` forgets a paused, drained node when the gateway restarts

Status: fixed.

## Found by

The independent, model-run test of the late fixes to restores and membership, on unchanged nodes in network namespaces.

## How it showed

A drained node was paused, and the gateway that the command asks restarted. `wait-secrets` exited 0 about 18 s into the pause. The node resumed, and accepted a revoked token.

## Cause

[The earlier fix](secrets-revoked-token-still-works.md) kept the minute in each gateway's memory. It also missed a node that was paused before its removal.

## Fix

The leader keeps the time at which each node last had a predictor, and reports the removed ones for a minute. From cluster version 2 their names are in the state, and a new leader starts their minute again.
A gateway repeats the leader's last report. One that has not reached a leader since its start knows no removed node.

## Cost

The control state has the new key `running-removed-names`. The leader visits its predictors twice a second. `wait-secrets` also waits for the rest of the minute after the removal of a node that has just died.

## Tests

- `tests/system/test_revocations.py::test_wait_secrets_names_a_removed_node_that_still_serves`
- `tests/control/nodes/test_removed_nodes.py::test_node_that_was_paused_before_its_removal_is_named_until_the_timeout`
