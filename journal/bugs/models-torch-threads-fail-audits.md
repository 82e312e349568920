# A PyTorch module on two threads failed every audit

With `thread_count = 2`, two runs on the same records gave other weights (P5).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

A module that computes `self.embeddings[ids]` passed `check-model`. Both shards then failed their audits and left the vote.

## Cause

The gradient of an index adds in the order of its threads. Deterministic kernels were selected only for a GPU, and the checks' texts were too short for a parallel kernel.

## Fix

Training on several threads selects PyTorch's deterministic kernels, and its checks use texts of up to 95 words. An operation without such a kernel warns, because an error would stop
an existing ensemble. Training on one thread is unchanged. The affected kernels run on one thread; that cost was not measured.

## Regression

The independent, model-run test of the fixes found that the new kernels changed the state in such a module's training pin. After an upgrade no trainer matched it, so no erased shard was retrained.
A fingerprint now has `has_deterministic_kernels`, and the first such fingerprint replaces the state digest of a pin without it. Files and probe logits are still compared.
Where the bits do differ, trainers of 0.8.0 then refuse the ensemble, so a rollback needs `expunge ensemble unpin`. Probing with the old kernels was rejected, because their result depends on the order of the threads.

## Tests

- `tests/models/test_torch_adapter.py::test_two_threads_train_the_same_weights_in_each_run`
- `tests/models/test_torch_adapter.py::test_state_digest_that_the_previous_release_pinned_on_two_threads_is_replaced_once`
