# With a second ensemble and live ingest, no erasure is purged

An unpromoted shard whose train job lasts longer than its ingest interval never gets a rewrite job.

Status: fixed.

## Found by

The independent test of the data path.

## How it showed

With two ensembles, train jobs of 2 s and live records, an erasure stayed `retrained`, with its text on the disks.

## Cause

The next ingest job was due when the last one ended. Unpromoted train jobs start earlier in an iteration than rewrites, so the
rewrite always found the shard busy.

## Fix

An unpromoted shard with erased records starts no ingest job while its rewrite is due. Its erasure jobs already had that rule, and
the promoted ensemble starts rewrites first.

## Cost

New records of an unpromoted shard wait for its rewrite.

## Tests

- `tests/control/test_job_progress.py::test_unpromoted_shard_is_rewritten_and_trained_under_live_ingest`
