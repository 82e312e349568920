# A late model drops an unrelated shard

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

One model arrived 3 s late, while the model files of another shard were lost. 6 of 8 shards then voted, in place of 7.

## Cause

The fallback to the whole sum fails on the lost model, and ends the late attempt at once. That attempt does not need the lost model.

## Fix

The late attempt gets 10 s more if the whole sum has an unreadable model, and 2 s after any other failure.

That passed the unit test, and not the script. There the slow `open` stalled every reducer, so the attempt itself failed after 1.3 s, and the whole sum reported the lost model once the stall had ended.
So a load now tries the changed models once more before it reports a model that they do not need.

## Cost

If a changed model never arrives while another is lost, the report of that one is up to 21 s later.

## Tests

- `tests/services/test_late_attempts.py::test_late_attempt_continues_after_its_fallback_has_found_an_unreadable_model`
- `tests/services/test_predictor_sums.py::test_fence_whose_model_fails_once_does_not_report_an_unrelated_lost_model`
