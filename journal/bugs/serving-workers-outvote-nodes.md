# One worker's bad link holds back erasures, and drops healthy shards

Status: open.

## Found by

The independent, model-run test of the serving path.

## How it showed

Three nodes had a worker with four predictors. When its link dropped large packets, an erasure stayed `queued` until near its deadline. At 2 Mbit/s the leader also dropped 6 or 7 of 8 readable models.

## Cause

A version becomes active when half of all predictors hold it, and a model counts as lost when most cannot read it. Both counts include workers, whose timeouts are reported as unreadable models.

## Proposed fix

Also activate a version that half of the nodes' predictors hold. Count no model as lost that a node's predictor holds.

No fix was attempted, for lack of time.

## Tests

- `tests/control/versions/test_worker_majority.py::test_erasure_is_enforced_once_all_predictors_of_nodes_hold_its_version`
- `tests/control/versions/test_worker_majority.py::test_shard_that_only_a_worker_cannot_read_keeps_its_vote`
