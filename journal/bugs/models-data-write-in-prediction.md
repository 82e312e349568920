# A write through `.data` in a prediction changes later scores

A PyTorch module that writes to a tensor through `.data` or NumPy during a prediction can give one version two scores (P3).

Status: open.

## Found by

A review of [the fix for such writes in training](models-data-write-keeps-erased-user.md).

## How it showed

A module added to a frozen table for large inputs only. The other inputs then had other logits.

## Cause

Such a write raises no version counter. Only the periodic check, every 1 to 30 s, hashes the shared tensors and repeats the probes. It then replaces the process.

## Why it remains

A hash after each input takes 31 ms with a model of the size of MiniLM, which is more than its forward pass. Read-only pages would turn the write into a crash that names no parameter,
and would also stop modules that write back equal values, which 0.8.0 serves correctly.

## Tests

- `tests/models/test_torch_adapter.py::test_write_through_data_in_a_prediction_changes_no_later_score`
