# A wave trains one plug-in beside another

In a wave, a plug-in's small shards train while another ensemble's plug-in still runs in the same trainer. If both seed a global random generator,
even under locks of their own, the served weights differ from a fresh run until an audit repairs them. Use a generator of your own.

Status: open.

## Found by

The independent test of the core.

## How it showed

Two ensembles used a plug-in that passes `check-model`, and seeds NumPy's global generator under a lock in `self`. A wave arrived during a long
slice of the build. Seven of the eight promoted shards then failed their audits. None did after a small erasure, or after a wave without a build.

## Cause

Plug-ins share one training lock for this reason. But `_run_job` in `services/trainer/server.py` gives a pipelined job a new lock in its place.
The compute lock excludes only other pipelined jobs, so the thread of the preempted build continues beside the wave.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_ensemble_interference.py::test_wave_does_not_train_beside_another_plug_in
