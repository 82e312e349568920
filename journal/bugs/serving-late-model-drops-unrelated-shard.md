# A late model drops an unrelated shard

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

One model arrived 3 s late, while the model files of another shard were lost. 6 of 8 shards then voted, in place of 7.

## Cause

The fallback to the whole sum fails on the lost model, and ends the late attempt at once. That attempt does not need the lost model.

## Fix

The late attempt gets 2 s more after every failure of the fallback, as it did after an overload.

## Cost

A load that needs a lost model in both ways reports it up to 2 s later.

## Tests

- `tests/services/test_late_attempts.py::test_late_attempt_continues_after_its_fallback_has_found_an_unreadable_model`
