# A plug-in's exception on one input failed other clients' requests

If a plug-in raised on one input, every request in the same batch got 500.

Status: fixed.

## Found by

The independent test of the models.

## How it showed

One client sent texts on which the plug-in raised. Of 4,785 valid requests of 16 other clients, 1,128 got 500. With the
fix, the same script had 0 of 3,206.

## Cause

Concurrent requests share one call to the model, and its error went to all of them.

## Fix

A failed batch of several requests is bisected until each failure has one request. This runs in the scoring queue, which
yields between calls. Bisecting inside the scorer was rejected, because up to 2,047 calls on the event loop would delay
the lease's renewal.

## Cost

A batch of n requests takes about 2 log2(n) more calls for one bad request, and 2n if all are bad. Each failed call logs
one line.

## Tests

- `tests/services/test_predictor_isolation.py::test_model_error_fails_only_the_requests_that_cause_it`
