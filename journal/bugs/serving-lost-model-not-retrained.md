# A lost in-memory model was not retrained while a node was down

If both copies of a model were lost before they reached a disk, and one of their nodes stayed down, a restarted
predictor gave 503 until some later version.

Status: fixed.

## Found by

The independent review of the code, on real processes.

## How it showed

One node was killed, and another's store, reducer and predictor restarted. That predictor gave 503 for 43 s, 62 s, and
twice for over 70 s. No shard was retrained.

## Cause

A model counted as lost only if every store said so, or if most predictors could not read it. One store was down, and
the predictors that held the version had no reason to read it.

## Fix

A fused model is also retrained once any predictor has refused requests for 10 s and cannot read it. Other models are on
disks before their commit. Dropping the shard still needs most predictors. Retraining at every report was rejected,
because a predictor whose own node is at fault would cause retrains for ever. So each shard is retrained once for each
outage of a predictor and leader.

With the fix, the original script saw 11 retrains, and an answer 15 s after the restart.

## Cost

The restarted predictor still waits for 10 s and the retrain. A faulty predictor can cause one needless retrain of each
shard that it reports. Those shards keep voting.

## Tests

- `tests/control/test_unreadable_models.py::test_fused_model_that_stops_one_predictor_is_retrained_once`
