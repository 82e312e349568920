# Resetting a module's table gives wrong scores beside state that is not watched

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fix that [resets large arrays](models-array-hash-slows-predictions.md).

## How it showed

A module cached constants in an array of 16 KiB, and noted them in a list of 4,096 flags. One version and text scored 0.785 and then 0.574, where 0.909 is right.

## Cause

The array was reset after each input without anyone noticing that it had changed. The list is too long to be watched, so its flags stayed set.
It is the partial undo again, whose rule the new path bypassed.

## Fix

The page table shows whether a mapping was written. A write is then a change like any other: it is undone only if the copy is fully watched, and otherwise the copy is discarded.

Rejected: hashing the arrays of a copy that is not fully watched. A large vocabulary beside a large table is the usual such module, and it would be 300 times slower again.

## Tests

- `tests/models/test_torch_adapter.py::test_cache_in_a_large_table_is_not_reset_without_its_unwatched_flags`

## Cost

Reading the page table of 120 MB takes 0.1 ms for each input, and 1.6 ms once every page has been read. Pages that were only read now stay mapped, so a sum over that table takes 11 ms again, not 51.
