# A NumPy table makes a PyTorch plug-in's predictions 300 times slower

Status: fixed.

## Found by

The independent, model-run test of the fixes to Kafka, exports and plug-ins.

## How it showed

A module only read a NumPy table of 120 MB. With 8 shards, 50 texts took 57 s instead of 0.19 s, and the start 218 s instead of 21 s. No release has the bug.

## Cause

[The fix for writes to arrays](models-array-attribute-changes-scores.md) hashed each array for each input and voter. So did [the watch of tensors](models-data-write-in-prediction.md) for one that is read through `.numpy()`,
because that ends its copy-on-write sharing.

## Fix

Large data is no longer compared, but reset. Arrays of 16 KiB or more are in one memory file, which each copy of the module maps privately. After each input, `MADV_DONTNEED` discards the pages that it wrote.
A constant tensor that has lost its sharing is hashed once, and then moves to such a mapping.

| One call with a table of 120 MB | Without a watch | Hashed | Mapped |
|---|---|---|---|
| 32 rows of an array | 0.1 ms | 198 ms | 0.9 ms |
| 32 rows of a frozen parameter, through `.numpy()` | 0.2 ms | 52 ms | 0.9 ms |
| The sum of the whole array | 9 to 13 ms | 215 ms | 51 ms |

The original case now takes 0.21 s for 50 texts, and starts in 17 s. The table has single runs of 20 calls on a shared machine. Read-only arrays were rejected: `torch.from_numpy` writes to them anyway, and a module with a scratch array would fail.

## Cost

The reset also unmapped the pages that were only read, until [a later fix](models-table-reset-keeps-unwatched-state.md) limited it to written tables. The copies now share one table, instead of one each.
Still hashed are arrays of objects or of a subclass, a tensor that is read through NumPy and trains or has a view in the module, and every array outside Linux.

## Tests

- `tests/models/test_torch_adapter.py::test_table_that_is_read_through_numpy_is_not_hashed_for_each_input`
- `tests/models/test_torch_adapter.py::test_change_in_place_reaches_no_later_input`
