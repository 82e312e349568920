# A sum that was copied for a peer stayed in memory if its reply failed

**Found by** the independent, model-run test of copied versions and moved jobs, by reading. It was never released.

**How it showed.** In a test whose reducer refuses the reply, the encoded sum was still referenced 30 s later. It would have stayed until the next peer's request, past the purge of any of its models.

**Cause.** A loop's variable held the copy, and the exception skipped its `del`.

**Fix.** The copy is only an argument of the call. That has no cost.

**Test.** `tests/services/test_predictor_lag.py::test_copy_is_released_if_its_reply_fails`, which fails without the fix.
