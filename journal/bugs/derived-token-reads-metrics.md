# The token for a worker's predictor could read metrics

**Found by** the independent, model-run test of guards and alarms.

**How it showed.** The SDK sends a worker's predictor a derived, "predict-only" token. If the original had the monitor scope, the derived one read any predictor's `/metrics`.

**Cause.** The derivation replaced `admin` with `predict`, and kept every other scope.

**Fix.** A derived token has `predict` if its original may predict, and no other scope. It has no cost.

**Test.** `tests/services/test_small_leaks.py::test_derived_token_has_at_most_the_predict_scope`, which fails without the fix.
