# A lost base blocks a drain without being named

Status: fixed.

## Found by

The independent, model-run test of the late fixes to storage, inputs and plug-ins.

## How it showed

With an unpromoted ensemble's base lost on all nodes, each `drain` exited with 1 and "Object copies are missing". Nothing pointed to the ensemble, whose deletion ends the wait.

## Cause

A store added its missing bases to its count of missing objects, and the leader saw only the sum.

## Fix

The store also reports their digests. A further `copies_missing` names the ensemble, the nodes and the remedies, in the status and in the error of `drain`. The drain still waits, because it promises three copies of each base.

## Cost

One field in a store's poll, which 0.8.0 ignores.

## Tests

- `tests/control/nodes/test_membership.py::test_missing_base_is_named_with_its_ensemble`
