# One client's failing inputs delay other predictions by seconds

If a slow plug-in raised on dozens of requests a second, the valid requests that a predictor admitted waited for seconds.

Status: fixed.

## Found by

The independent test of the fixes to gateways, the SDK and predictors. In 0.3.0, every valid request of this case got 500.

## How it showed

A plug-in took 20 ms a call, and raised on 60 of 120 requests a second. After 5 s of load, the valid requests had a median latency of 11 s
and a maximum of 22 s. None got 429.

## Cause

The bisection of bug-serving-shared-model-error.md takes up to 2n - 1 calls for n requests, but admission used the estimate of a successful
batch.

## Fix

A bisection ends after 0.5 s and the 2 log2(n) + 1 calls that isolate one failing request. Its unanswered requests get 429.

Once a bisection has run for 0.5 s and a request is queued, further short requests get 429 until it ends. Removing the bisection was
rejected: every valid request then gets 500, which clients do not retry.

With that refusal alone, the original load had a maximum latency of 5 s. It is now 1 s: 62 valid requests are answered, and 238 get 429.
The failing requests alone need 1.2 s of calls each second, so that load exceeds the capacity.

The first version of the test pipelined two requests, which did not share a batch, so it failed with the fix too.

## Cost

Valid requests get 429 as well, since a failing input is known only after its call. At 20 ms a call, that was seen with 10 failing
and 60 valid requests a second, and with 5 and 500. Without the time limit, 102 requests of the original load were answered.

## Tests

- tests/services/test_predictor_isolation.py::test_requests_are_refused_while_a_bisection_exceeds_the_burst_time
- tests/services/test_predictor_isolation.py::test_batch_with_many_failing_inputs_is_answered_or_refused_within_few_calls
