# A wave trains one plug-in beside another

In a wave, a plug-in's small shards trained while another ensemble's plug-in still ran in the same trainer. If both seeded a global random
generator, even under locks of their own, the served weights differed from a fresh run until an audit repaired them.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

Two ensembles used a plug-in that passes `check-model`, and seeds NumPy's global generator under a lock in `self`. A wave arrived during a long
slice of the build. Seven of the eight promoted shards then failed their audits. None did after a small erasure, or after a wave without a build.

## Cause

Plug-ins share one training lock for this reason. But `_run_job` in `services/trainer/server.py` gives a pipelined job a new lock in its place.
The compute lock excludes only other pipelined jobs, so the thread of the preempted build continues beside the wave.

## Fix

A plug-in's train or audit job waits for the end of the earlier such threads of other ensembles. This replaces the shared training lock, which
also left `create_state` and `export_weights` unprotected. The watchdog restarts the trainer 5 s after the cancellation of a thread that is waited for.

Rejected: a lock around each call of a plug-in. A finished job's export would wait for a slice of the next job.

## Cost

Jobs of two plug-in ensembles no longer overlap their reads and writes in one trainer.

## Tests

- tests/system/test_ensemble_interference.py::test_wave_does_not_train_beside_another_plug_in
