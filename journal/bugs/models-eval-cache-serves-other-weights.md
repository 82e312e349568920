# A module's cache served one shard's weights for all

A module that caches a function of its weights in `eval` mode scored every shard with the first weights that it saw.

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A module in the style of LeViT passed `check-model` and the audit, and served an accuracy of 0.64, not 1.00.

## Cause

A copy was reused unless one of its parameters or buffers had changed. The check `predictions` never gave one instance two sets of weights.

## Fix

A copy is also discarded if any attribute or container that the copy created has changed. A container of over 256 items is compared by its length. That costs 0.6 ms for each input with a model of the size of MiniLM, or 3% of its forward pass.
The check gives its instance other weights first, which finds such a cache in any other plug-in.

The probes of an affected ensemble now have the right logits, which its pins contradict. It needs `expunge ensemble unpin` after the upgrade.

## Regression

The independent, model-run test of the fixes found that a module which sets an attribute in `forward` scored five times slower, because it was copied for each input.
Its attributes and small containers are now restored from shallow snapshots, and it is copied only if another change remains. For six linear layers, an input takes 0.13 ms, against 0.93 ms before and 0.12 ms in 0.8.0.

## Tests

- `tests/models/test_torch_adapter.py::test_cache_of_one_shards_weights_is_not_used_for_another`
- `tests/models/test_torch_adapter.py::test_module_that_changes_no_tensor_is_copied_once`
- `tests/models/test_conformance.py::test_command_rejects_faulty_model`
