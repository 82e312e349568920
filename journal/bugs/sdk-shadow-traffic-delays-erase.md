# Shadow traffic delays a client's `erase` and `get_status`

While a client's predictions for another ensemble queued, its `erase` and `get_status` could return as late as those predictions' timeout.
The erasure itself was not delayed.

Status: fixed.

## Found by

The independent test of the last fixes.

## How it showed

With 250 concurrent predictions for a plug-in of 0.5 s a call, `ulimit -n` at 1,024 and an erasure every second, `erase` took up to 7.8 s
at a prediction timeout of 8 s. Through a second client, it took at most 0.5 s. At 200 predictions a second and the default timeout,
`get_status` took up to 26 s.

## Cause

`VersionOrder.observe_version` waits for the reservations of shadow predictions, which hold them while they queue for a connection.
[An earlier fix](sdk-shadow-traffic-stalls-predictions.md) exempted only the client's own predictions.

## Fix

Only shadow predictions wait for the reservations of shadow predictions.

## Cost

A reply to `erase` or `get_status` can overtake a shadow prediction, which is then repeated until its timeout.

## Tests

- tests/client/test_shadow_timeouts.py::test_version_of_an_erasure_is_returned_while_a_shadow_prediction_is_pending
