# Predictor discovery keeps queued SDK calls from timing out

Without a leader, the queued calls of a client that had predicted took one whole timeout for each 128 calls.

Status: fixed.

## Found by

The independent test of the fixes to gateways, the SDK and predictors. No release had this bug.

## How it showed

Two of three nodes were killed. The last of 1,280 ingests with a timeout of 3 s failed after 31 s.

## Cause

The fix in bug-sdk-concurrent-erasures.md counted any reply as progress of every queue. `GET /v1/predictors` is sent in the background and
needs no leader.

## Fix

Each queue has its own progress time. The original case ends after 6.1 s, as it does without discovery. Excluding only discovery was
rejected, because other routes also answer without a leader.

## Cost

None known.

## Tests

- tests/client/test_concurrent_calls.py::test_replies_of_another_route_do_not_defer_the_timeout_of_queued_calls
