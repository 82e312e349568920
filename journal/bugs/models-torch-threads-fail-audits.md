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

## Tests

- `tests/models/test_torch_adapter.py::test_two_threads_train_the_same_weights_in_each_run`
