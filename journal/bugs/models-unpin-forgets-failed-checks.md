# After `ensemble unpin`, a plug-in that has failed its checks is served, and the cluster is `healthy`

Status: fixed.

## Found by

An independent, model-run test, as an unconfirmed lead.

## How it showed

On a real node, a founding plug-in failed `resumed_run`, and predictions stopped (MO9). 0.1 s after `ensemble unpin`, the unchanged plug-in answered again, and the health was `healthy` until the checks had failed twice more.
That takes minutes for a large model, and lasts for as long as no trainer can run them.

## Cause

`check_error` was both the last result and, as None, the request for the checks. An unpin could request them only by deleting the result.

## Fix

An unpin keeps a failure, and sets `are_checks_repeated`. The refusal of predictions and `model_nonconforming` last until the checks pass, and a promotion waits as before.

The first fix also kept the serving pin until then, which [refused a changed file](models-unpin-keeps-old-file-digests.md).

## Cost

A repaired plug-in serves again only after its checks and the predictors' next attempt, within 30 s of them. The catalog has one more field. A leader of 0.8.0 drops it, and the unpin must then be repeated.

## Tests

- `tests/control/test_model_checks.py::test_failure_counts_until_the_checks_that_an_unpin_repeats_have_ended`
- `tests/control/test_model_checks.py::test_promotion_waits_for_the_checks_that_an_unpin_repeats`
