# A client returns a prediction below a version that it has already returned

A prediction is in flight while the same client erases. It is returned afterwards, with a version below `first_clean_version`.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With a reply delayed by 3 s, `erase` returned version 6 and `predict` then 5.

## Cause

The version of an erasure or a status raised the token, but not the highest returned version.

## Fix

Those versions pass the same order as predictions, so an overtaken prediction is requested again. They also respect the reservation of a
prediction's last attempt. Without that, steady erasures could overtake a slow prediction for ever.

## Cost

A prediction may be sent again, and an erasure or a status may wait for one attempt of a prediction that has been overtaken twice.

## Tests

- tests/client/test_ensemble_changes.py::test_prediction_that_an_erasure_has_overtaken_is_requested_again
