# The SDK's `erase` waited 11 s for a frozen gateway

With `user_id_type = "string"`, or over 1,000 ids, the SDK's `erase` could take 11 s while one gateway was frozen, instead of using another after
200 ms. The erasure was already durable.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

One of three gateways got SIGSTOP. Of 12 new clients that each erased one id, 4 took 11.1 s, in both runs. With `verbatim_ids`, and with the
client of 0.5.0, all took at most 0.3 s. docs/python.md promises a duplicate of an erasure after 200 ms.

## Cause

`_check_damaged_spellings` repeated the erasure with `call_long_running`, which is never duplicated, and rotated to the next gateway instead of
using the one that had just answered.

## Fix

The search starts at the gateway that has just answered the hedged submission. Hedging the search was rejected: it often takes over 200 ms, so a wave would
run each search on up to three gateways.

## Cost

If that gateway freezes between its answer and the end of the search, the call still waits for its liveness probes, 11 s. The erasure is durable by then.

## Tests

- tests/system/test_id_search_failover.py::test_erasure_returns_before_a_frozen_gateway_fails_its_liveness_probes
