# The benchmarks' clients avoided slow servers, and so could pass runs that 0.7.0 would fail

Status: fixed.

## Found by

The independent, model-run [review of the checks](../decisions/review-of-checks-0.9.0.md).

## How it showed

By reading. The limits were those of 0.7.0, but the clients that they measure had learned [to fail over as the SDK does](../decisions/benchmark-harness.md#failing-over-as-the-sdk-does). A slow predictor got one request a second from each thread,
slow handshakes were not timed, and an erasure at a stalled gateway took 0.8 s instead of 15 s.

## Cause

The clients were changed to follow the SDK, and the limits were not.

## Fix

The clients decide as in 0.7.0 (251309f7) again. `gateway.py` is that release's file, so every time of an erasure is unhedged. The load generator's unhedged times are `first_attempt_*`.

| The load generator | Was | Is, as in 0.7.0 |
|---|---|---|
| A predictor that failed or lost to a hedge | Avoided for 1 s | Skipped for 50 ms after a failure only |
| A retry | To the predictor that answered last | To the next in rotation |
| A hedge, if the predictor that answered last has no idle connection | Waited for one | Goes to the best that has one |
| A hedge after the generator's own stall | Postponed once | Sent |
| The schedule's start | After the handshakes, or 30 s | At a fixed time |
| Niceness with several drivers | -10 | 0 |

Three differences remain, and none selects a predictor or changes a limit.

- An answer from a third attempt [fails the check](benchmark-allows-third-attempt.md), which is stricter.
- The main thread writes the records, so a run cannot fail because a sending thread waited for that write.
- A connection is closed 10 s after its attempt began, and not 10 s after the request's schedule. The request still fails at the latter.

## Cost

A run can fail for its client's sake again: through a driver that is slow at its handshakes, or a retry or hedge that meets a second lost predictor. With a zone cut off, recovery again includes a gateway's timeout of 15 s, which the SDK avoids.
**No profile of many machines was run with these clients.** The manual's figures are from the more lenient ones, and say so.

## Tests

In `tests/benchmarks/`, each of these fails without the fix: `test_predictor_that_loses_to_hedges_keeps_its_share_of_requests`, `test_retry_goes_to_the_next_predictor_in_rotation`, `test_slow_tls_handshakes_fail_the_latency_check` and
`test_request_waits_for_a_stalled_gateway`. They replace three tests of the removed behavior. `test_hedge_avoids_a_second_unresponsive_predictor` now has a connection for each request, since a hedge no longer waits for one.
It sends 128 requests at 0.7.0's rate, where that release sent about 500. The independent review asked for the old workload, but with its 32 connections [a stall of the test's own process fails it](tests-three-races-under-starvation.md). The shorter run is looser.
The other three rows of the table have no test, and rest on the diff against 0.7.0. Their author has checked these changes, and nobody else yet.
