# Predictors kept a deleted ensemble's weights

A model that was trained on an erased user stayed in a predictor's memory files after the purge (MO17, MO19).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

60 s after `purged`, the voter of a deleted plug-in ensemble was still an open memory file.

## Cause

A closed `ResultCache` kept its results, so they stayed for as long as anything referred to the loader. What did so was not traced.

## Fix

`close` drops the results, and the plug-in's process ends with its ensemble.

## Cost

That of [the child process](../decisions/plug-in-serving-processes.md#cost).

## Tests

- `tests/system/test_plug_in_isolation.py::test_deleted_ensemble_leaves_no_weights_and_no_process_in_a_predictor`
- `tests/services/test_predictor_plug_ins.py::test_both_processes_release_replaced_weights_without_a_collection`
