# After a restore, the health ignores the shards that await their retrain

Status: open.

## Found by

[Running the manual's commands](../decisions/release-check-0.8.0.md). After `restore --from-disks` and a start, `status --wait-healthy` returned while 28 of 64 shards voted. No score was stale, and P4 exempts a restore.

## Cause

`below_vote_floor` counts only the shards with a `training_count`, so that a first import is no problem. A restore resets that count, so its dropped shards look like new ones. 0.7.0 counts in the same way.

## The likely fix

A restore keeps `slice_count`, which `no_voters` already uses to tell the two cases apart. Counting the shards with either would do. It was not applied, because it changes the health after every restore, and
the whole suite could not be repeated for it before the release.

## Tests

- `tests/control/status/test_health_verdict.py::test_restored_cluster_is_below_the_vote_floor_until_it_is_retrained` (expected to fail)
