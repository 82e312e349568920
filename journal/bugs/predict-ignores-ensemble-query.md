# `POST /v1/predict?ensemble=next` scored with the promoted ensemble

The gateway's routes take `ensemble` in the query, but a predictor ignored it there.

Status: fixed.

## Found by

A lead of the independent test of the clients.

## How it showed

The request was handled as if it named no ensemble.

## Cause

The route discards the query, and reads `ensemble` from the body only.

## Fix

That parameter gets 400, with the advice to put it in the body. Other parameters are still ignored, because they change no score.

## Cost

None.

## Tests

tests/system/test_erasure_scope.py::test_ensemble_in_the_query_of_a_prediction_is_refused
