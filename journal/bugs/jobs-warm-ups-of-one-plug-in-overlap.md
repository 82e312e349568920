# A plug-in's second warm-up trains beside its first job

If a trainer's first jobs of a plug-in ensemble arrived together, each trained the placeholder record on a new instance of the plug-in. A job
could then train beside another's warm-up, and a plug-in that seeds a global generator under a lock in `self` could get wrong weights.

Status: fixed.

## Found by

A developer who read the fix for [the warm-up beside another plug-in](jobs-plug-in-warm-up-trains-at-once.md).

## How it showed

With two pipelined jobs of a new ensemble, the trainer called `compile_kernels` twice at once. No wrong weights were observed.

## Cause

Each job's thread tested `_uncompiled_ids` without a lock, and jobs of one ensemble do not wait for each other there.

## Fix

`Trainer._warm_up_plug_in` runs the warm-up once, under a lock for which the other jobs wait.

## Cost

None.

## Tests

- tests/services/test_trainer_watchdog.py::test_first_pipelined_jobs_of_a_plug_in_wait_for_one_warm_up
