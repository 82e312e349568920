# Predictors that differ from the pin hold back acknowledgments

Status: fixed.

## Found by

The independent, model-run test of the fixes to Kafka, exports and plug-ins.

## How it showed

After an unpin, two of three running predictors differed from the new pin. An erasure was then acknowledged only near its deadline, after more than 60 s. With one of three it took 4.6 s. 0.8.0 has the bug too.

## Cause

Such a predictor answers 503 and loads no version, but keeps its lease. A version becomes active once half of the predictors with a lease hold it, so none did.

## Fix

That count leaves out the predictors that report an error for the active version's promoted ensemble. The rule exists so that an activation stops no majority, and these have already stopped.
The grantors still wait for their leases to end, so no promise depends on the change. The same erasure now takes 4.7 s.

Reporting no lease from the predictor was rejected: a plug-in's short restart would also have changed the served version and the votes on an upgrade.

## Cost

While every predictor's plug-in restarts, versions become active without waiting for their load.

## Tests

- `tests/control/versions/test_activation_pacing.py::test_predictors_that_refuse_the_promoted_ensemble_do_not_decide_an_activation`
