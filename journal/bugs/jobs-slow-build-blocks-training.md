# A slow build stops the training of the promoted ensemble

A cancelled job keeps its trainer until its slice ends, even after its ensemble is deleted.

Status: fixed.

## Found by

The independent test of models.

## How it showed

Beside a build with slices of 120 s, new records and erasures of the promoted ensemble took 115 s instead of 1 s.

## Cause

The leader counts a cancelled job's slot as free, but its thread held the trainer's only training lock until `train_slice`
returned. Nothing ended a thread that never returned.

## Fix

Each ensemble with a built-in model has its own lock. Plug-ins still share one, because two at once could share a library's random
generator. A trainer ends, and is restarted, if a cancelled job's thread still runs after 30 s, or after 5 s while another
ensemble's job needs its lock. Restarting at every preemption was rejected, because it also ends the trainer's rewrite.

## Cost

For up to 30 s, a slot can use two cores and the memory of two jobs. A restart costs the trainer's other jobs 3 s.

## Tests

- `tests/system/test_blocked_trainers.py::test_promoted_plug_in_trains_after_a_blocked_build_is_deleted`
- `tests/services/test_trainer_watchdog.py::test_built_in_model_trains_beside_the_cancelled_job_of_another_ensemble`
- `tests/services/test_trainer_watchdog.py::test_trainer_ends_only_if_a_stuck_job_is_cancelled`
- `tests/services/test_trainer_watchdog.py::test_trainer_ends_instead_of_training_two_plug_ins_at_once`
