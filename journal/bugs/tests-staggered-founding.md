# The rolling restart's test counts errors from before the cluster existed

On a busy machine, the test failed because of log lines from the cluster's first start.

Status: fixed.

## Found by

A full run of the test suite at a load average of 150.

## How it showed

One node started 14 s after another, whose predictor logged that no majority of the grantors answered. That was true, and preceded the first leader.

## Cause

The test requires logs without errors, and a predictor logs its refusal once it has run for a lease.

## Fix

The test omits only the refusals of a node's first predictor before it first answers, and only if no grantor had answered it yet.
The independent review found that too broad, so each omitted line must also be of that process, and name no version after the founding one.

## Cost

None.

## Tests

tests/deploy/test_three_machines.py::test_rolling_restart_fails_no_request_and_loses_nothing
