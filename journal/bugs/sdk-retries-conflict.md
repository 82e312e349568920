# The SDK retries a refused change for 30 s

A request that gets `conflict` is retried until the timeout. It can then succeed in a state that its caller has not seen.

Status: fixed.

## Found by

A system test of promotions, and a lead of the second independent test of the clients.

## How it showed

A refused promotion took exactly 30 s.

## Cause

The SDK retried every 409.

## Fix

`conflict` and `state_changed` are final. `ensemble_busy` is still retried.

## Cost

A script that promoted during a short build worked through the retries. It must wait for the build.

## Tests

- tests/client/test_ensemble_changes.py::test_conflict_is_not_retried
