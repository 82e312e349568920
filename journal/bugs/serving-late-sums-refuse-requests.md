# A predictor whose sums are late is left behind, and refuses requests

A version becomes active once half of the predictors have loaded it. One that needs over 2 s more answers 503 until it has caught up, although its node has no fault.

Status: fixed.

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

A second cause was in the predictor: it kept its two load slots for versions that nobody needed any more, until a later version had loaded, which needs a slot.

## Fix

A predictor that is behind [copies the version and the sum of another](../decisions/versions-from-peers.md). The load of an abandoned version gives its slot to the served version after 1 s.
The oldest load always continues, because a predictor whose loads all outlast their versions would otherwise finish none.

## Cost

One long poll every 2 s from each predictor to its node's reducer. A copy costs its sender the encoding of one sum. It starts with `finalize-upgrade`, and a sum above 24 MiB is not copied.

## Tests

In `tests/services/test_predictor_lag.py`:

- `test_predictor_answers_while_only_its_own_sum_is_late`, which now starts a second predictor
- `test_predictor_whose_sums_never_arrive_answers_while_versions_keep_coming`
- `test_abandoned_loads_leave_a_slot_for_the_served_version`
