# The SDK fails with three frozen servers, although others answer

If the first three predictors or gateways that a call tried were frozen, it tried no other and timed out.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Three workers with adjacent URLs were paused. `predict` raised `UnavailableError` after 30 s, while three nodes answered.

## Cause

At most three attempts run at once, and a silent one was never replaced.

## Fix

At the limit, the newest attempt is replaced after five hedge delays, and that delay grows by half each time. The replacement is the server
that the call has tried least, with ties broken at random, because adjacent URLs often share a zone.

Replacing the oldest attempt was rejected: a request that is slow everywhere would never finish. So was lifting the limit, which multiplies
the load of a slow cluster.

## Cost

With more than three servers, a slow call or a long poll sends more duplicates: up to four more in a poll of 10 s.

## Tests

- tests/client/test_silent_servers.py::test_prediction_succeeds_with_adjacent_frozen_predictors
- tests/client/test_silent_servers.py::test_erasure_succeeds_with_three_adjacent_frozen_gateways

Both failed without the fix. In the original script, the slowest prediction now takes 0.36 s.
