# A founding plug-in that fails its background checks is still served

A new cluster's first ensemble needs no promotion, so a failure of its slow checks only degrades the health (MO9).

Status: open.

## Found by

A review of [the fix for promotions](models-nonconforming-ensemble-is-promoted.md).

## How it showed

A predictor answers from a version whose promoted ensemble has a `check_error`.

## Cause

A node's start skips the checks of training after five seconds, and predictors ignore the result of the background checks.

## Why it remains

Refusing predictions would stop every existing cluster whose only ensemble 0.8.0 has marked as nonconforming, at its upgrade. The catalog does not say which release founded an ensemble, or whether
its operator allowed such a model. Running all checks before the first start would delay it by minutes for a large model.

## Tests

- `tests/services/test_predictor_plug_ins.py::test_founding_plug_in_that_fails_its_background_checks_is_not_served`
