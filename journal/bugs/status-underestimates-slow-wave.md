# After a few short jobs, the status underestimates a slow wave

Status: open.

## Found by

The independent, model-run test of deadlines.

## How it showed

A list of old accounts followed one of new accounts. The status asked for 4 slots in place of 16, and estimated 5 s for 99 s, so an autoscaler added no worker.

## Cause

One ratio of the finished jobs' durations scales every pending job, and short jobs finish first.

## Proposed fix

Apply the ratio only to shards whose pending erasures a finished job has covered, and raise it when a running job outlasts its estimate.

No fix was attempted, for lack of time.

## Tests

- `tests/control/status/test_false_health.py::test_short_jobs_of_one_list_do_not_lower_the_estimate_for_the_next`
