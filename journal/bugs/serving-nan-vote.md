# A NaN logit counted as a vote for the label 0

Under `majority_vote`, an input whose logit was NaN got 200, the score 0 and the label 0, instead of 500.

Status: fixed.

## Found by

The independent test of the models suspected it, and that of the clients reproduced it on real processes.

## How it showed

A plug-in returned NaN for one text. The two other rules gave 500 for it.

## Cause

The predictor checks scores for NaN. The vote tested `logit >= 0`, which is false for NaN, so the score was a number.

## Fix

The kernel makes the score NaN if any voter's logit is. Skipping that voter was rejected, because it hides a broken
model.

## Cost

One comparison for each negative logit.

## Tests

- `tests/services/test_predictor_isolation.py::test_nan_logit_is_an_error_under_every_aggregation`
