# gRPC clients never repeat a refusal, and some statuses mislead clients

Status: fixed.

## Found by

The independent, model-run tests of connectors, limits, models and request histories.

## How it showed

1. With the guide's retry policy and one of three nodes cut off, 100 of 300 calls failed.
2. In a burst of 8,000 calls, 35 to 50% ended with `CANCELLED`. So did a few in each rolling restart.
3. Over HTTP, a restarting predictor refused valid `features` with 400.
4. A queued request for an unpromoted ensemble got 503, not 409, when an erasure emptied that vote.

## Cause

1. `_refuse_call` returned a message, so headers preceded the status, and gRPC repeats only a response without them.
2. Python accepts one call in each iteration of the event loop, and the others wait in gRPC's core. The core cancels some above 1,000, and all above 3,000.
   `Server.stop` cancels them too ([grpc/grpc#41785](https://github.com/grpc/grpc/issues/41785)).
3. Until it had applied a version, the predictor validated against the configuration file's catalog. One that was cut off used an outdated catalog.
4. `_select_version` always raised `NoCleanModelError`.

## Fix

1. A refusal uses `context.abort`. No call of 300 failed.
2. Up to 32,768 calls may wait in the core. None of 51,000 in bursts was cancelled, against 6,397 of 27,000 before.
   A stopping predictor refuses new calls with `UNAVAILABLE`, and answers the open ones. It then shuts down the output of its sockets before `Server.stop`, so the clients report
   the remaining calls as `UNAVAILABLE`. In six restarts, none of 77,769 calls was cancelled, against 12 of 66,657 before.
3. `features` beside texts get 503 if the predictor has no version, or if it has no lease and knows no ensemble that takes them.
4. It raises `UnpromotedEnsembleError` for an ensemble that is not promoted.

Rejected for the stop:

- Sending GOAWAY first. gRPC's Python server sends it on demand only in `stop`, after it has cancelled the waiting calls.
- Exiting without `stop`. The connections would stay open during the rest of the shutdown, and a predictor could not stop within a process.
- Listing `CANCELLED` in the guide's retry policy. Existing clients would keep failing.

## Cost

A stopping predictor sends no GOAWAY. For about 10 ms, or until its open calls are answered, a client without a retry policy gets `UNAVAILABLE` from it.
The stop searches the process's descriptors for gRPC's sockets, which can go once gRPC has fixed its status.

## Tests

- `tests/services/test_grpc_retries.py`
- `tests/services/test_misleading_statuses.py`
