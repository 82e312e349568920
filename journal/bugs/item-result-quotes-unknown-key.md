# An item's result quotes an unknown key

Status: open.

**Found by** the independent, model-run test of guards and alarms.

**How it showed.** With `per_item=true`, the `reason` and `field` of an invalid item name its unknown key. That is an id if a client keys its records by user. Only the sender gets the reply, but may log it.

The same test saw that with two predictor processes, their counters stay in `/dev/shm` after the stop. They hold no id or text. That has no test.

**Cause.** `create_item_error` passes msgspec's message on.

**Proposed fix.** Name the key only if it is close to a known field, which keeps the help with typos. No fix was attempted, for lack of time.

**Test.** `tests/services/test_small_leaks.py::test_result_of_an_item_does_not_quote_its_unknown_key`, which is expected to fail.
