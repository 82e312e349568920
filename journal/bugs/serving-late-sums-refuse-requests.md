# A predictor whose sums are late is left behind, and refuses requests

A version becomes active once half of the predictors have loaded it. One that needs over 2 s more answers 503 until it has caught up, although its node has no fault.

Status: open.

## Found by

[The last promise check](../decisions/last-promise-check.md#eleven-histories-at-once), in two of eleven histories that ran at once on 32 CPUs, at load averages of 75 to 120.

## How it showed

`this predictor did not reach the latest served version in 2 s`. No answer was stale, and the SDK had no failure.

| Seed | When | Failed requests | The predictor lagged for |
|---|---|---|---|
| 12001 | Seven nodes joined five | 12, at one predictor | About 7 s, by up to four versions |
| 12011 | A transformer was promoted, and the leader's node then froze for about 1 s | 1 | About 3 s |

The independent, model-run tests of scale and availability saw the same for 20 s and more when a zone returned, because a returned reducer gets its work back before it has any model. That case has no test of its own, and it may have changed with the pacing of activations.

## Cause

Both logs have `the changed models are late` before the failures, and the whole sum did not arrive in time either. In seed 12001 it then got `no reducer returned the sum; no answer`. In seed 12011 the other nodes already avoided that
node's reducer. Why the reducers were slow was not found; the busy CPUs are the probable cause. [An earlier fix](serving-growth-under-starvation.md) covers a late sum beside models that do arrive.

## Why it remains

It was found after the release's last change. An answer from the older version would break P3, so the predictor would have to get the sum, or the answer, from a predictor that has it. That needs a new call between predictors, as does
[a related bug](serving-lagging-predictor-waits.md). [The manual](../../docs/concepts/when-predictions-stop.md) lists this refusal.

## Tests

- `tests/services/test_predictor_lag.py::test_predictor_answers_while_only_its_own_sum_is_late` blocks the read of a model. It does not reproduce the load.
