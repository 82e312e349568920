# One client's failing inputs delay other predictions by seconds

If a slow plug-in raises on dozens of requests a second, the valid requests that a predictor admits wait for seconds. The others get 429.

Status: open.

## Found by

The independent test of the fixes to gateways, the SDK and predictors. In 0.3.0, every valid request of this case got 500.

## How it showed

A plug-in took 20 ms a call, and raised on 60 of 120 requests a second. After 5 s of load, the valid requests had a median latency of 11 s
and a maximum of 22 s. None got 429.

## Cause

The bisection of bug-serving-shared-model-error.md takes up to 2n - 1 calls for n requests, but admission used the estimate of a successful
batch.

## Fix

Partial: the queue no longer grows without a bound, but the bisection of an admitted batch has no time limit. None was attempted.

Once a bisection has run for 0.5 s and a request is queued, further short requests get 429 until it ends. Removing the bisection was
rejected: every valid request then gets 500, which clients do not retry.

In the original case, 90 valid requests are answered and 210 get 429, and the maximum latency is 5.2 s. Its script still reports a failure,
because it requires every valid request to be answered within 3 s. The failing requests alone need 1.2 s of calls each second, so that load
exceeds the queue's capacity.

The first version of the test pipelined two requests, which did not share a batch, so it failed with the fix too.

## Cost

Valid requests get 429 as well, since a failing input is known only after its call. An admitted request may still wait for two bisections,
which is seconds with a slow model and many failing inputs.

## Tests

- tests/services/test_predictor_isolation.py::test_requests_are_refused_while_a_bisection_exceeds_the_burst_time
- tests/services/test_predictor_isolation.py::test_batch_with_many_failing_inputs_is_answered_or_refused_within_few_calls (expected failure)
