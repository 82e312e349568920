# Layers that a module called through a lambda never trained

Such a module passed every check, and learned less than it should.

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A module in the style of minGPT had an accuracy of 0.69, not 1.00.

## Cause

`copy.deepcopy` keeps a closure, so each copy called the template's layer, which no optimizer holds.

## Fix

The first check, which every creation and start runs, fails if a parameter of the template has a gradient. Its message names the parameter and the remedy.

Rejected: an error in each job, which would stop the retrains of an existing ensemble whose erasures are exact. Copying closures would change that ensemble's weights.

## Cost

A module with such layers, which 0.8.0 accepted, now fails the first check.

## Tests

- `tests/models/test_torch_adapter.py::test_layer_behind_a_closure_fails_the_first_check`
