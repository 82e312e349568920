# A repeated `remove-node` gets 404 after a failover

The removal of a node that is not in the leader's configuration is repeated after a failover. It gets 404, although the removal held.

Status: fixed.

## Found by

The independent test of suspected bugs.

## How it showed

`DELETE /v1/nodes/n3` got 200, and 404 from the next leader.

## Cause

The leader kept the removed names only in memory.

## Fix

They are stored in the control state. Accepting every unknown name was rejected, because it would hide a typing error.

## Cost

One small key for each removed name.

## Tests

- tests/control/test_late_changes.py::test_removal_of_an_unconfigured_node_can_be_repeated_after_a_failover
