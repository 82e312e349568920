# A model that omitted a score shifted the scores of other requests

If a plug-in returned fewer logits than it had inputs, the requests of a batch got each other's scores, or too few.

Status: fixed.

## Found by

Work on the predictor's scorer. It was not reproduced on real processes.

## How it showed

In the test, the scorer returned one score for two inputs, without an error.

## Cause

The scores of a batch are divided among its requests by position, and nothing compared the two counts.

## Fix

A wrong count is an error of the model. The batch is then [bisected](serving-shared-model-error.md), so only the
request that causes it gets 500.

## Cost

None.

## Tests

- `tests/services/test_predictor_isolation.py::test_model_that_omits_a_score_gives_an_error`
