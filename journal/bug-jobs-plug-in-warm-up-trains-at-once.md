# A plug-in's warm-up trains beside another plug-in

A trainer's first job of a plug-in ensemble trains a placeholder record while another ensemble's plug-in may be in a slice. If both seed a
global random generator, the served weights differ from a fresh run until an audit repairs them. Use a generator of your own in each slice.

Status: open.

## Found by

The independent check of the fix for [plug-ins in a wave](bug-jobs-pipelined-plug-ins-train-at-once.md).

## How it showed

Two ensembles used a plug-in that seeds NumPy's global generator under a lock in `self`. After a restart, an erasure gave the only trainer
a job of each. The promoted shard then failed its audit. Without the restart, it passed.

## Cause

`_run_job` in `services/trainer/server.py` calls `_load_model` before it waits for the conflicting threads. That runs `compile_kernels`, which
calls the plug-in's `create_state`, `train_slice` and `export_weights`, and not only its constructor.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_plug_in_loading.py::test_first_job_of_a_plug_in_does_not_change_the_weights_of_another
