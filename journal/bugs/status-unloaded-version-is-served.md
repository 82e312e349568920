# `wait_until_trained` returns before any predictor has the version

After the predictors stall for 2 s, the status calls a version served that none has loaded. A new client's next `predict` raises
`InvariantError`.

Status: fixed.

## Found by

The second independent test of the clients.

## How it showed

`is_version_served` was true for version 6, and a request without a token then got version 5.

## Cause

Once the leader had forgotten its predictors, it took every version as served. The SDK sends its first prediction without a token, and still
checked the reply against its token.

## Fix

`is_version_served` and `is_settled` need a predictor that has applied the version, unless no node is configured to run one. Waiting only
for a lease was rejected: a longer pause would give the same false reply. The SDK repeats a first prediction that is below its token, with
the token.

An erasure still becomes `retrained` while no predictor polls, so that purges go on without predictors. Its acknowledgment has already ruled
out the stale models.

The original script resumes the predictors only after `wait_until_trained` has returned, so it now times out in that call.

## Cost

`wait_until_trained` and `wait_until_settled` wait while every predictor is down.

## Tests

- tests/system/test_ensemble_replies.py::test_no_reply_calls_a_version_served_while_the_predictors_are_paused
- tests/client/test_ensemble_changes.py::test_first_prediction_below_the_token_is_requested_again_with_it
