# Under live ingest, a wave is never purged

If a shard's train job fills the first half of its ingest interval, the shard never gets the rewrite job of a wave.

Status: fixed.

## Found by

The independent test of the data path.

## How it showed

With 160 shards, train jobs of 2.3 s and a record for each shard every 0.2 s, a wave stayed `retrained`, with its text on the
disks.

## Cause

A wave's rewrite does not start shortly before the shard's next ingest job. That window was up to half of the interval, on the
assumption that the shard is free in the other half. The train job itself can fill that half.

## Fix

The window is at most half of the time between the last publication and the next job. A time limit on the deferral was rejected: a
wave's purge takes minutes, so most of its rewrites would no longer avoid the ingest jobs.

## Cost

In such a shard, one rewrite can delay one ingest job.

## Tests

- `tests/control/test_job_progress.py::test_wave_is_rewritten_under_live_ingest`
