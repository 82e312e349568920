# One plug-in was scored with another's modules and settings

The plug-ins of a predictor shared `sys.modules` and the settings of their libraries (P3, PN1).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A new ensemble was scored with the old code of a module that a deleted ensemble had imported. Its accuracy was 0.43, not 1.00, and after a restart its pin stopped all predictors.

The load of a bfloat16 base changed PyTorch's default dtype for a moment, and one version of the promoted ensemble gave one text two scores.

## Cause

Predictors and reducers imported every plug-in, while trainers started a process for each.

## Fix

Neither imports a plug-in any more. Each ensemble has [a child process of its own](../decisions/plug-in-serving-processes.md), which ends with it. A serving pin that 0.8.0 took from stale code is removed with `expunge ensemble unpin`.

## Cost

That of [the child process](../decisions/plug-in-serving-processes.md#cost).

## Tests

- `tests/system/test_plug_in_isolation.py::test_ensemble_is_not_scored_with_a_module_that_an_earlier_one_imported`
