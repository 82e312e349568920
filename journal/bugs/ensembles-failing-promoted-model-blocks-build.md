# A promoted model whose training fails cannot be replaced

If a promoted shard's retrains kept failing while it had a pending erasure, the build of a corrected model never ended.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes.

## How it showed

A plug-in raised an exception on one record. After an erasure in that shard, the new ensemble stayed at 44%.

## Cause

A promoted shard's copy job waited for its retrain, and only a successful retrain made the copy overdue.

## Fix

Failed training makes the copy overdue too, and the copy may start during the delay before the next retry. In the original script,
the ensemble is now built and promoted. A simulated variant in which all eight shards fail on two slots still did not finish: see
`bug-jobs-failing-retrains-take-every-slot.md`.

## Cost

A retry of such a shard can wait for its copy.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_build_copies_a_promoted_shard_whose_retrains_keep_failing`
