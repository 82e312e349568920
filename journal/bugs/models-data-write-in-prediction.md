# A write through `.data` in a prediction changes later scores

A PyTorch module that writes to a tensor through `.data` or NumPy during a prediction could give one version two scores (P3).

Status: fixed.

## Found by

A review of [the fix for such writes in training](models-data-write-keeps-erased-user.md).

## How it showed

A module added to a frozen table for large inputs only. The other inputs then had other logits.

## Cause

Such a write raises no version counter. Only the periodic check, every 1 to 30 s, hashes the shared tensors and repeats the probes. It then replaces the process.

## Fix

Each tensor of a prediction's copy, frozen ones included, shares its memory with a lazy clone (`torch._lazy_clone`). PyTorch copies such memory before it hands out a writable pointer, also for `.data` and NumPy.
So a write reaches no other copy, and a comparison of two addresses shows it. Only then is the tensor hashed, and a copy with other values is discarded. Tensors that cannot be cloned lazily, such as sparse ones, are hashed after each input.

A hash of all tensors after each input was rejected: it takes 31 ms with a model of the size of MiniLM, which is more than its forward pass. Read-only pages would turn the write into a crash that names no parameter,
and would also stop modules that write back equal values, which 0.8.0 serves correctly.

## Cost

With a BERT of that size, the watch takes 1.0 ms instead of 0.6 ms for each input, beside a forward pass of 17 ms, and no tensor is copied. It uses three private functions of PyTorch, and was tested with 2.13.
A frozen parameter that is sparse or of a subclass, or that a closure names, is still shared. Only the periodic check finds a write to it through `.data`.

## Tests

- `tests/models/test_torch_adapter.py::test_write_through_data_in_a_prediction_changes_no_later_score`
- `tests/models/test_torch_adapter.py::test_change_in_place_reaches_no_later_input`
- `tests/models/test_torch_adapter.py::test_predictions_and_checks_copy_no_frozen_parameter`
