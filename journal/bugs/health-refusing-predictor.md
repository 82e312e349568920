# A predictor that reached no grantors was not reported

If a predictor could not reach the grantors and then restarted, or had a long lease, it gave 503 without the problem
`predictions_stopped`.

Status: fixed.

## Found by

The independent test of serving.

## How it showed

After a restart the health was only `degraded`. With `lease_seconds = 60` it was `healthy`, while requests without a
token failed.

## Cause

A predictor sent no reason before it had served once, and had no reason for unanswered rounds while it held a lease.

## Fix

It reports the reason whenever no majority has answered its rounds for 2 s. A predictor that only loads its first
version still reports none, or every start would make the health `down`. Readiness is unchanged, because requests with a
token are answered until the lease ends.

## Cost

An idle predictor notices at its next renewal, so up to a fifth of the lease later.

## Tests

- `tests/services/test_predictor_isolation.py::test_predictor_that_reaches_no_majority_reports_it`
