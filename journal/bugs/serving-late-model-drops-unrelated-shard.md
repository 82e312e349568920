# A late model drops an unrelated shard

Status: open.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

One model arrived 3 s late, while the model files of another shard were lost. 6 of 8 shards then voted, in place of 7.

## Cause

The fallback to the whole sum fails on the lost model, and ends the late attempt at once. That attempt does not need the lost model.

## Proposed fix

Give the late attempt the grace time after every failure of the fallback, as after an overload.

No fix was attempted, for lack of time.

## Tests

- `tests/services/test_late_attempts.py::test_late_attempt_continues_after_its_fallback_has_found_an_unreadable_model`
