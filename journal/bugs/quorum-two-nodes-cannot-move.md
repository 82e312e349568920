# One of two nodes cannot change its address

With your own etcd and two nodes, a node at a new address was refused, and the advised `quorum add` had no majority.

Status: fixed.

## Found by

The independent test of [the fix for edited addresses](quorum-configuration-moves-members.md).

## How it showed

The moved node did not start. No release had this bug.

## Cause

That fix let the configuration move only a whole quorum.

## Fix

`node --moved` moves a single member too. The first fix applied the edit without a flag, on the assumption that a copy shares no address
with its original. [A copy that kept one](identity-two-node-copy-keeps-one-address.md) then took the original's archive.

## Cost

Both nodes start once with the flag. A wrong address on one of them then reaches the other.

## Tests

- `tests/cluster/test_quorum_keeper.py::test_one_of_two_nodes_moves_only_with_the_flag`
