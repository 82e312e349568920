# After a restore, the health ignores the shards that await their retrain

Status: fixed.

## Found by

[Running the manual's commands](../decisions/release-check-0.8.0.md). After `restore --from-disks` and a start, `status --wait-healthy` returned while 28 of 64 shards voted. No score was stale, and P4 exempts a restore.

## Cause

`below_vote_floor` counts only the shards with a `training_count`, so that a first import is no problem. A restore resets that count, so its dropped shards look like new ones. 0.7.0 counts in the same way.

## Fix

A restore keeps `slice_count`, which `no_voters` already uses to tell the two cases apart. The floor now counts the shards with either. Only a training or a restore sets it, so a first import is still no problem.

## Tests

- `tests/control/status/test_health_verdict.py::test_restored_cluster_is_below_the_vote_floor_until_it_is_retrained`
