# A founding plug-in that fails its background checks is still served

A new cluster's first ensemble needs no promotion, so a failure of its slow checks only degraded the health (MO9).

Status: fixed.

## Found by

A review of [the fix for promotions](models-nonconforming-ensemble-is-promoted.md).

## How it showed

A predictor answers from a version whose promoted ensemble has a `check_error`.

## Cause

A node's start skips the checks of training after five seconds, and predictors ignore the result of the background checks.

## Fix

The first commit of a new cluster marks its plug-in with `must_pass_checks`. While that is set, predictors refuse to score a version with a `check_error`, and the health has `predictions_stopped` with the remedies.
The leader clears the mark once the checks pass, or `allow_nonconforming_model` is set. Ingest and erasures continue: such a version is still loaded. A first attempt refused to load it, and an erasure on one node was then unacknowledged after a minute.

A system test then changed a correct plug-in's file during the checks, whose false failure stopped every predictor. So [a failure must repeat](models-missing-file-fails-checks.md) to count.

Refusing every ensemble with a `check_error` was rejected: it would stop each existing cluster that 0.8.0 has marked as nonconforming, at its upgrade. Running all checks before the first start would delay it by minutes for a large model.

## Cost

One field of the catalog, which only a cluster that 0.9.0 has founded sets. The plug-in is still served while its checks run, which take up to three times as long if its fingerprint differs in each process.

## Tests

- `tests/services/test_predictor_plug_ins.py::test_founding_plug_in_that_fails_its_background_checks_is_not_served`
- `tests/control/test_model_checks.py::test_founding_plug_in_must_pass_its_checks_once`
- `tests/services/test_repeated_checks.py::test_failure_of_the_checks_is_reported_only_if_it_repeats`
