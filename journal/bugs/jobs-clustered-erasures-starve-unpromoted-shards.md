# Steady erasures in some shards starve the other shards of an unpromoted ensemble

While steady erasures in some shards took all the slots of an unpromoted ensemble, its other shards did not train. Its build did not
finish, and expiry could stop in every ensemble.

Status: fixed.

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

An audit or ingest job that was queued 5 s before the first waiting retrain starts ahead of it, but only once after each start of retrains.
A wave's retrains are all queued at its start, so later ingest jobs do not overtake them. The shard whose expiry was starved now finishes it,
so the retention manager needed no change.

Rejected: one queue in order of arrival. A build queues all its shards at once, so every retrain, and with it every purge, would wait for the build.

## Cost

During a build, up to every second job of the unpromoted slots is not a retrain.

## Tests

- `tests/control/test_clustered_erasures.py::test_build_finishes_under_steady_erasures`
- `tests/control/test_clustered_erasures.py::test_promoted_shards_expire_under_steady_erasures`
