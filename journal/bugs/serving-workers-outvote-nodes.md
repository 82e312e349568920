# One worker's bad link holds back erasures, and drops healthy shards

Status: fixed.

## Found by

The independent, model-run test of the serving path.

## How it showed

Three nodes had a worker with four predictors. When its link dropped large packets, an erasure stayed `queued` until near its deadline. At 2 Mbit/s the leader also dropped 6 or 7 of 8 readable models.

## Cause

A version became active when half of all predictors held it, and a model counted as lost when most could not read it. Both counts included workers, whose timeouts were reported as unreadable models.
A third count had the same mistake: a group of new models waited for half of all predictors, so no dropped shard returned.

## Fix

The nodes' predictors decide all three. Those of workers decide only if no node has a predictor that can. A worker whose relays do not answer no longer reports the model as unreadable.

The report proposed to activate a version that either half holds. Then four fast workers could still activate one that no node can load, and stop the nodes.
Counting only the nodes would make requests without a token wait at every healthy worker that loads a little later. So a version that half of the nodes hold waits 1 s for half of all predictors, as a group does.

The first attempt failed 7 of 400 simulated seeds: a new leader that had heard only from workers let them decide. It now expects the nodes' predictors for its first 2 s.

## Cost

Beside a worker that cannot load, an activation takes 1 s longer until its lease ends. A worker that needs over 3 s more than the nodes for a version now refuses requests without a token meanwhile, also if workers are the majority.
If only workers have predictors, the first activation after a failover waits up to 2 s.

## Tests

- `tests/control/versions/test_worker_majority.py`
- `tests/simulation/test_simulation.py::test_promises_hold_while_most_predictors_are_workers`; 400 such seeds ran once
