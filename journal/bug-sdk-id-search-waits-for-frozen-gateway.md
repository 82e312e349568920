# The SDK's `erase` waits 11 s for a frozen gateway

With `user_id_type = "string"`, or over 1,000 ids, the SDK's `erase` can take 11 s while one gateway is frozen, instead of using another after
200 ms. The erasure is already durable. `verbatim_ids` avoids the wait.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

One of three gateways got SIGSTOP. Of 12 new clients that each erased one id, 4 took 11.1 s, in both runs. With `verbatim_ids`, and with the
client of 0.5.0, all took at most 0.3 s. docs/python.md promises a duplicate of an erasure after 200 ms.

## Cause

`_check_damaged_spellings` repeats the erasure with `call_long_running`, which is never duplicated, and rotates to the next gateway instead of
using the one that has just answered.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_id_search_failover.py::test_erasure_returns_before_a_frozen_gateway_fails_its_liveness_probes
