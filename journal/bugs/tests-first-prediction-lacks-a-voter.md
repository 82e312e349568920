# A test expects every shard in the first prediction after all models are lost

On a busy machine, the test failed although the cluster was correct.

Status: fixed.

## Found by

A developer, in a run of the existing tests.

## How it showed

The scores differed from those of all four shards. The one score that was compared afterwards equalled that of the vote without
shard 0, which was retrained last.

## Cause

While no predictor serves, the leader drops unreadable models if the vote floor allows it. The test assumed that the last retrain
ends first.

## Fix

The first scores must be exactly those of as many shards as the reply names, three or four, and later ones those of all four. A first
version ignored `voting_shards`, which its independent review found weaker than the original.

## Cost

None.

## Tests

- `tests/cluster/test_disk_failures.py::test_models_and_checkpoints_without_any_valid_copy_are_recomputed`
