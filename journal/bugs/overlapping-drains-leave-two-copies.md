# Overlapping drains exit 0 with two nodes, and leave a drained member

Status: fixed.

## Found by

The independent, model-run test of membership, on unchanged nodes in network namespaces.

## How it showed

Two of four nodes were drained 0.4 s apart. Both commands exited 0, the second node kept the seat that it had just got, and the health was `healthy`.

## Cause

Only the command checked the node count and the seat, at its start.

## Fix

The leader checks both when it removes the node. One lock orders removals and the choice of a node for a seat, and a removed node gets none.

## Cost

The later command exits 1. A removal can wait for the probes of a concurrent `quorum` command.

## Tests

- `tests/control/nodes/test_drain_checks.py::test_overlapping_drains_leave_three_nodes`
- `tests/deploy/test_drain.py::test_drained_leader_can_be_deleted_at_once`
