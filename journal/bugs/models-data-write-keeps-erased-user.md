# A write through `.data` kept a purged user in retrained models

A PyTorch module that wrote to a frozen parameter through `.data` carried one job's records into all later jobs of its process (P2, P5).

Status: fixed.

## Found by

The independent, model-run test of stated limits.

## How it showed

A module updated a frozen table only for texts with a link, so it passed `check-model`. After the purge the link scored 0.33, against 0.39 in a new cluster.

## Cause

The copies of a module share its frozen parameters, and only their `_version` counters were compared. `.data` bypasses that counter.

## Fix

A trainer calls the model's `check_constants` before it publishes a model, commits checkpoints or reports an audit. The adapter hashes every tensor of its template there.
A difference fails the job and ends the process. It costs 31 ms for each job with a model of the size of MiniLM. Such a module's shards now fail to train, so it must be replaced.

Rejected: a hash after each slice, which costs as much as a small slice. Read-only pages would end the process with SIGSEGV, and name no parameter.

## Regression

The independent, model-run test of the fixes found that the hash kept modules of 0.8.0 from loading. It made a sparse buffer dense, which took 256 GiB, and raised for a conjugate view and for the strides of
an empty or one-element buffer. It now hashes only the stored elements of each layout. [A write in a prediction](models-data-write-in-prediction.md) remains open.

## Tests

- `tests/models/test_torch_adapter.py::test_write_through_data_is_found_after_the_job`
- `tests/services/test_trainer_plug_ins.py::test_job_that_changes_the_plug_in_publishes_nothing_and_ends_its_process`
- `tests/models/test_torch_adapter.py::test_constant_buffer_of_any_layout_loads_and_is_verified`
