# `audit --records` fails a correct plug-in, and `plan` approves a refused placement

On several CPUs, `audit --records` fails a correct NumPy plug-in. `plan --sequential-ids` recommends `id_block` for models that refuse it.

Status: fixed.

## Found by

The independent test of the models.

## How it showed

`audit` passed, and `audit --records` of the same cluster's export exited with 1. `plan` exited with 0 and `id_block` for `network`, and `check-model` refused that configuration.

## Cause

Nodes and workers set one BLAS thread, and the other commands did not, so their sums had another order. The planner did not look at the model.

## Fix

The entry point of every command sets the thread counts before NumPy is imported, which covers `check-model`, `evaluate` and `plan` too.

`plan` asks the check that a cluster applies. If that refuses `id_block`, `--sequential-ids` plans `hash` and says why, and `--placement id_block` is an error.
The first attempt checked the resolved specification, whose default aggregation made it refuse `logistic` too. An existing test showed that.

## Cost

A plug-in has one BLAS thread in every command. `plan --sequential-ids` without `--config` now plans `hash`, because it measures the default model, `subword`.
The existing test of `id_block` therefore names `logistic`.

## Tests

- `tests/cli/test_thread_counts.py::test_numpy_is_imported_with_one_thread`
- `tests/cli/test_plan.py::test_id_block_is_not_planned_for_a_model_that_refuses_it`
