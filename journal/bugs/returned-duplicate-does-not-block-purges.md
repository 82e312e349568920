# A volume that returns beside its successor neither sweeps nor blocks purges

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

With `replaced_volumes_are_destroyed`, a replaced machine booted again. It was refused as a duplicate, and an erasure was `purged` while it kept the text. No `volume_returned` appeared.

## Cause

The refusal came before the disk was recorded. At the successor's own address there was no refusal, and the two stores replaced each other at every poll.

## Fix

A refused disk that has had objects becomes a previous directory, and its return is recorded first. The policy does not declare it while it polls. A disk that the node
has left is refused at the same address too, until the current one has been silent for 5 s.

## Rejected options

Letting the duplicate sweep would give one name two sweep positions. A refusal beside a disk that only a restore has written delayed a
surviving disk, which the health meanwhile offered for `remove-node`.

## Cost

A node that returns to its previous disk joins up to 5 s later. The policy waits 5 s after a change of leader.

## Tests

- `tests/control/nodes/test_replaced_volumes.py::test_volume_that_returns_beside_its_successor_blocks_purges_while_it_runs`
