# After a few short jobs, the status underestimates a slow wave

Status: fixed.

## Found by

The independent, model-run test of deadlines.

## How it showed

A list of old accounts followed one of new accounts. The status asked for 4 slots in place of 16, and estimated 5 s for 99 s, so an autoscaler added no worker.

## Cause

One ratio of the finished jobs' durations scales every pending job, and short jobs finish first.

## Fix

A job is evidence only for the erasures that it applied. A shard's estimate uses the jobs that started after its last erasure, and without any, a retrain from nothing.
Running jobs count too: with the trainer's own estimate, which now comes with each commit of checkpoints, or as a retrain from nothing once they take twice the expected time.
A job that a new leader has adopted is no sample, since its start is unknown.

Rejected: a ratio for each erasure. A wave of single requests touches one shard with each, so none would ever be measured.

## Tests

- `tests/control/status/test_progress_reports.py`. Its first test was an expected failure.

## Cost

The estimate is too high for a shard whose last erasure is newer than every job. A status sorts up to 1,024 samples twice.
