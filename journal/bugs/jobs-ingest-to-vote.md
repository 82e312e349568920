# New records took over 10 s to reach the vote of a large ensemble

The manual promises that new records reach the vote of a large fused ensemble within 10 s. Without a wave, the 99th percentile was 10.6 to 11.8 s.

Status: fixed.

## Found by

The comparison of the manual's statements with its own figures.

## How it showed

In the runs of release 0.3.0 on 16 machines. [The goals](../decisions/goals-0.3.0.md) recorded it as a miss.

## Cause

Each shard trained every 8 s. The job, its publication and the predictors' load took up to 3.8 s more, for which the interval left 2 s.

## Fix

The interval is 6 s. That gives at most 9.8 s if the remainder stays as measured. The run on 16 machines could not be repeated.

## Cost

An ensemble of 320 shards or more runs a third more ingest jobs under steady ingest, with their disk and link traffic, and needs a slot for every 30
shards to keep the interval. For 300 million records, `plan` gives 3.0 Gbit/s of links in place of 2.8.

## Tests

tests/control/test_scheduler.py::test_ingest_jobs_of_a_large_fused_ensemble_leave_time_for_a_vote_within_10_seconds
