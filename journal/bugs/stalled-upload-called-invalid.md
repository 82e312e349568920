# A stalled upload is called invalid

An upload that stalled for over 30 s got 400, which no client repeats.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

With `--timeout-seconds 60` and a stall of 33 s, the consumer dead-lettered a valid erasure, and `import` exited with 1.

## Cause

The gateway raised `InvalidInputError` for an incomplete body.

## Fix

It answers 408 with the code `unavailable`, which the SDK of 0.8.0 repeats too. A 503 was rejected: each cancelled duplicate of a request would count as an error of the server.

## Cost

None.

## Tests

- `tests/services/test_gateway_slow_clients.py::test_body_below_the_minimum_rate_is_refused`
