# Steady erasures in some shards starve the other shards of an unpromoted ensemble

While steady erasures in some shards take all the slots of an unpromoted ensemble, its other shards do not train. Its build does not
finish, and expiry can stop in every ensemble.

Status: open.

## Found by

The independent test of the core.

## How it showed

A cluster with three slots got one erasure a second in 5 of its 12 shards. An unpromoted shard retrained in 7 s.

- A build stayed at 59% through a run of 180 s. With the same erasures spread over all shards, it was ready after 90 s.
- For 180 s after `confirm-retention`, no shard of either ensemble applied the cutoff, and the cluster was `healthy`.

## Cause

`BackgroundDispatcher._start_training_jobs` in `control/background.py` gives erasure jobs strict priority over ingest jobs, which include
a build's first trainings and expiries. It has no equivalent of the main dispatcher's `INGEST_SLOT_SHARE`.

`RetentionManager._start_expiries` in `control/retention.py` counts the starved shard as an expiry in progress, so no other shard gets
the cutoff.

## Fix

None was attempted.

## Tests

- `tests/control/test_clustered_erasures.py::test_build_finishes_under_steady_erasures`
- `tests/control/test_clustered_erasures.py::test_promoted_shards_expire_under_steady_erasures`
