# gRPC clients never repeat a refusal, and some statuses mislead clients

Status: open.

## Found by

The independent, model-run tests of connectors, limits, models and request histories.

## How it showed

1. With the guide's retry policy and one of three nodes cut off, 100 of 300 calls failed.
2. In a burst of 8,000 calls, 35 to 50% ended with `CANCELLED`. So did a few in each rolling restart.
3. Over HTTP, a restarting predictor refused valid `features` with 400.
4. A queued request for an unpromoted ensemble got 503, not 409, when an erasure emptied that vote.

## Cause

1. `_refuse_call` returns a message, so headers precede the status, and gRPC repeats only a response without them.
2. Inferred: calls wait in gRPC's core, which has its default limit and drops them at a stop.
3. Until it has applied a version, the predictor validates against the configuration file's catalog.
4. `_select_version` always raises `NoCleanModelError`.

## Proposed fix

In that order: use `context.abort`; raise `grpc.server.max_pending_requests`, and send GOAWAY before the stop; answer 503 without a version; raise `UnpromotedEnsembleError`.

No fix was attempted, for lack of time. The first and the third have tests.

## Tests

- `tests/services/test_grpc_retries.py::test_client_repeats_a_call_that_is_refused_as_unavailable`
- `tests/services/test_misleading_statuses.py::test_predictor_without_a_version_does_not_call_features_invalid`
