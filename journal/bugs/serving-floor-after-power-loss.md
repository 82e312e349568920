# The vote floor stops predictions after a power loss

If every node was killed and many in-memory models were lost, predictions got 503 until `min_voting_share` of the shards had a model again.

Status: fixed.

## Found by

A comparison of the guarantees with the runbooks.

## How it showed

Every process was killed after an ingest, and the trainers were suspended at the restart. Predictions still got 503 after 35 s.

## Cause

The leader drops unreadable models only within the vote floor, so no committed version can be loaded.

## Fix

If no predictor serves, and unreadable models have stopped most of them for 10 s, the leader drops those models whatever the floor, provided
that a voter remains. The delay lets late stores start. If every model is lost, predictions resume with the first retrained shard.

## Cost

A store that starts later than that causes a small vote, with less accurate scores, until the shards are retrained.

## Tests

- tests/control/test_unreadable_models.py::test_vote_floor_does_not_keep_every_predictor_stopped
