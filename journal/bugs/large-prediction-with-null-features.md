# A large prediction with null `features` is refused

`{"texts": [...], "features": null}` got 200 while it was small, and 400 from 512 KiB on.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

10 texts were scored, and 1,000 were refused.

## Cause

The patterns that split a large body allowed only `ensemble` beside the list.

## Fix

They also allow a null `features`, before or after the list. Decoding such a body whole was rejected, because that stalls the event loop.

## Cost

None.

## Tests

- `tests/services/test_predictor_overload.py::test_body_with_null_features_is_split_in_any_order_of_its_fields`
