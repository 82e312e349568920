# A promotion succeeds although no predictor serves it

While the predictors cannot load a new version, `ensemble promote` exits 0 and the old ensemble keeps answering. The promoting SDK client
can no longer predict.

Status: fixed.

## Found by

The second independent test of the clients.

## How it showed

With the reducers paused, version 7 answered after the promotion in version 10, and the client that had adopted that version as its token
got 503.

## Cause

The leader holds the reply for one second at most, whether or not the version is served.

## Fix

The gateway waits until a predictor has applied the version. After 30 s it answers 503, and says that the promotion is committed but not
served. The SDK therefore adopts only a served version. Refusing a promotion during such a stall was rejected, because a rollback may be the
way out of it.

The original script never resumes the reducers and expects exit 0, so it now stops at the command's new error.

## Cost

The command blocks during the stall, for about a minute with the SDK's retry, and then fails although the promotion takes effect later.

## Tests

- tests/system/test_ensemble_replies.py::test_no_reply_calls_a_version_served_while_the_predictors_are_paused
