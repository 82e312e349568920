# A view of a module's buffer keeps the first voter's values

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fix that [resets large arrays](models-array-hash-slows-predictions.md).

## How it showed

A module had a persistent buffer of 32 KiB, and an attribute that was a view of one row. It passed `check-model`, and every score was wrong: 0.537 for 0.514.

## Cause

A constant that has lost its copy-on-write sharing moves to a private mapping, unless another tensor uses its memory. That check saw only the constants, and the buffer trains.
So the view was separated from its buffer while it still had the initial values.

## Fix

The check sees every tensor of the module.

## Tests

- `tests/models/test_torch_adapter.py::test_view_of_a_buffer_follows_the_weights_of_each_voter`

## Cost

Such a view is hashed after each input.
