# The retries of a failing unpromoted shard block its purge and its expiry

While the training of an unpromoted shard raises errors and a slot is free, the shard keeps its expired records unless an erasure names
it. After an ingest, erasures in other shards are not `purged` either. Repair or delete that ensemble.

Status: fixed.

## Found by

The independent test of the fix for [expiry in a failing shard](retention-failing-unpromoted-shard.md).

## How it showed

With two slots and three failing shards, one had not applied a cutoff after 30 s, and an erasure was still `retrained` after about six
minutes and 1,089 failed train jobs. The other two shards were reset within 12 s. Release 0.5.0 stalls the purge too.

## Cause

After a failure, the retry and the rewrite become due at the same time, and train jobs start first.
`BackgroundDispatcher._is_ingest_job_due` yields to a rewrite only if the segments hold erased records. It ignores a reset for an
expiry, and the compaction of a batch that delays a purge.

## Fix

The retry of a shard whose training has failed yields to any due rewrite.

## Cost

The retry waits for that rewrite.

## Tests

- `tests/system/test_failing_unpromoted_rewrites.py`
