# One of two nodes cannot change its address

With your own etcd and two nodes, a node at a new address was refused, and the advised `quorum add` had no majority.

Status: fixed.

## Found by

The independent test of [the fix for edited addresses](bug-quorum-configuration-moves-members.md).

## How it showed

The moved node did not start. No release had this bug.

## Cause

That fix let the configuration move only a whole quorum.

## Fix

In a cluster of fewer than three nodes, the configuration moves a single member again. A copy shares no address with its original, so it gains nothing.

## Cost

In such a cluster, a wrong address on one node reaches the other.

## Tests

tests/cluster/test_quorum_keeper.py::test_configuration_moves_one_of_two_nodes fails without the fix.
