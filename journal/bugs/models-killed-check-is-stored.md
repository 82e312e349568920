# A killed check marked a model as nonconforming for ever

The end of the process that ran the background checks was stored as their result (MO9).

Status: fixed.

## Found by

The independent, model-run test of models and plug-ins.

## How it showed

After one SIGKILL, the built-in `transformer` had `model_nonconforming`, also after a restart.

## Cause

`check_plug_in` took any end of its process for a failure of the plug-in. So did the check `separate_process`.

## Fix

After SIGKILL, SIGTERM, SIGINT or SIGHUP the checks are repeated, from 1 s to 60 s later. A crash, such as SIGSEGV, is still a failure. The leader clears such a result that 0.8.0 has stored.
Checks that the OOM killer ends each time stay pending, and the trainer's log says why.

## Cost

Checks that are killed each time are repeated without end, up to 60 s apart.

## Tests

- `tests/services/test_trainer_plug_ins.py::test_killed_check_is_repeated`
- `tests/control/test_model_checks.py::test_check_that_the_previous_release_stored_after_a_kill_is_repeated`
