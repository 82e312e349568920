# An ensemble whose plug-in had failed its checks could be promoted

`ensemble create` leaves slow checks to the background, and `promote` ignored their result (MO9, P2).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A plug-in with a slow constructor kept a table in `self`. It was promoted despite `model_nonconforming`, and gave a purged user's text 0.99, not 0.5.

## Cause

`promote_ensemble` did not read `check_error`.

## Fix

A promotion is refused if a check has failed, and waits while the checks run, unless `allow_nonconforming_model` is set. The built-in `transformer` needs no checks, as at its creation.
A promotion just after a quick build therefore takes as long as the checks, which is about a minute for the PEFT example.

## Cost

A promotion waits for the checks.

## Tests

- `tests/control/test_model_checks.py::test_promotion_waits_for_the_checks_and_is_refused_if_they_fail`
- `tests/control/test_model_checks.py::test_nonconforming_ensemble_is_promoted_if_the_configuration_allows_it`
