# The SDK takes a boolean mask for the ids 0 and 1

`client.erase(mask)` erased the users 0 and 1. A null in an Arrow column of integers made `erase_items` raise `TypeError`.

Status: fixed.

## Found by

The independent, model-run test of the clients and connectors.

## How it showed

With a PyTorch tensor, or with NumPy 2.2, the erasure of a mask was acknowledged, and the intended users stayed. With the null, no valid id was erased.

## Cause

Every value with `__index__`, apart from Python's `bool`, counted as an integer.

## Fix

Such a value is first converted to a Python value, whose type is then checked. The fast path for lists takes only `numbers.Integral`.

## Cost

A list of tensors or Arrow scalars is converted one value at a time. Lists of Python's or NumPy's integers cost as before.

## Tests

- `tests/client/test_scalars.py`
