# A plug-in's warm-up trains beside another plug-in

A trainer's first job of a plug-in ensemble trained a placeholder record while another ensemble's plug-in could be in a slice. If both seeded a
global random generator, the served weights differed from a fresh run until an audit repaired them.

Status: fixed.

## Found by

The independent check of the fix for [plug-ins in a wave](jobs-pipelined-plug-ins-train-at-once.md).

## How it showed

Two ensembles used a plug-in that seeds NumPy's global generator under a lock in `self`. After a restart, an erasure gave the only trainer
a job of each. The promoted shard then failed its audit. Without the restart, it passed.

## Cause

`_run_job` in `services/trainer/server.py` calls `_load_model` before it waits for the conflicting threads. That runs `compile_kernels`, which
calls the plug-in's `create_state`, `train_slice` and `export_weights`, and not only its constructor.

## Fix

A plug-in's warm-up is part of its first train or audit job, after the wait for other plug-ins.

A first attempt ordered the whole load. A rewrite needs the model too, so a purge then waited for a long job of another ensemble.

## Cost

None. This fix missed [a plug-in's import and constructor](jobs-plug-in-constructor-runs-at-once.md).

## Tests

- tests/system/test_plug_in_loading.py::test_first_job_of_a_plug_in_does_not_change_the_weights_of_another
