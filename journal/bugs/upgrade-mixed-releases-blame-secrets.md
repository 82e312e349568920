# A node blames the secrets when its peers run another release

During an upgrade that missed a machine, a node logged that its peers "do not answer; start them with the same secrets".

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

One node of three had the new release. It waited for ever, and no line of its log named the releases.

## Cause

A peer's refusal names the protocol, but the calls to all peers drop each error.

## Fix

The RPC pool keeps each peer's last refusal, and both messages of a waiting node quote it.

## Cost

None.

## Tests

- `tests/cluster/test_mixed_releases.py::test_waiting_node_logs_that_its_peer_has_another_release`
