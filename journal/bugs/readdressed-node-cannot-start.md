# A readdressed node that missed two quorum changes cannot start

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

It found the running cluster, and exited with "cannot change the addresses of its quorum".

## Cause

The check compared the discovered nodes with the node's own, outdated quorum.

## Fix

It uses the peer's quorum if that is newer.

## Cost

None.

## Tests

- `tests/cluster/test_discovery.py::test_readdressed_node_is_checked_against_the_newer_quorum_of_its_peer`
