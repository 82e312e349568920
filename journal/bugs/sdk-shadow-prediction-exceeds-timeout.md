# A shadow prediction outlasts its timeout

If newer versions overtook a prediction for another ensemble than the client's own, the call could last over twice its `timeout_seconds`.

Status: fixed.

## Found by

The independent test of the last fixes.

## How it showed

With 250 concurrent predictions for a plug-in of 0.5 s a call, and erasures every second, a call with `timeout_seconds=8` took 19.6 s.
At 200 predictions a second and the default of 30 s, one took 56 s. The manual says that it is repeated until its timeout.

## Cause

`VersionOrder._request_in_order` first checks the deadline after the third attempt, and each attempt gets the whole timeout again.

## Fix

Each repetition gets the time that remains.

## Cost

Such a call fails at its timeout where it might have succeeded later.

## Tests

- tests/client/test_shadow_timeouts.py::test_overtaken_shadow_prediction_is_not_repeated_after_its_timeout
