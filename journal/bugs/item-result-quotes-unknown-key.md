# An item's result quotes an unknown key

Status: fixed.

**Found by** the independent, model-run test of guards and alarms.

**How it showed.** With `per_item=true`, the `reason` and `field` of an invalid item name its unknown key. That is an id if a client keys its records by user. Only the sender gets the reply, but may log it.

The same test saw that with two predictor processes, their counters stay in `/dev/shm` after the stop. That is [another bug](predictor-counters-stay-in-shared-memory.md).

**Cause.** `create_item_error` passes msgspec's message on.

**Fix.** The key is named only if it has just letters and underscores, and resembles a known field. That keeps the help with typos. The error of a whole request follows the same rule for an item's key.

**Cost.** A harmless unknown field, such as `channel`, is no longer named.

**Tests.** `tests/services/test_small_leaks.py::test_result_of_an_item_does_not_quote_its_unknown_key`, and `test_only_a_misspelled_field_is_quoted` beside it.
