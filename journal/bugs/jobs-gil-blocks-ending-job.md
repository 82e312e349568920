# An unpromoted plug-in that hangs with the GIL keeps a promoted shard out of the vote

If an unpromoted plug-in hangs while it holds the GIL, it can block every trainer, and with them promoted jobs that have yet to report. A
dropped shard then does not return (P7), and purges wait, even with several slots. Delete that ensemble.

Status: fixed.

## Found by

The independent test of job scheduling.

## How it showed

On one node with four slots, one erasure kept a promoted shard out of the vote for over six minutes and three restarts of every trainer,
until the plug-in was repaired. `jobs_failing` blamed the promoted ensemble. 0.6.0 loses the retrain in the same way. With a plug-in that
hung only after its warm-up, the promoted shard's rewrite was blocked instead.

## Cause

`TrainerPool.release_slot_early` frees the slot of a retrain before its final writes. An unpromoted job gets that slot, and takes the GIL
before the retrain reports. A hang in the warm-up defers the next restart by 120 s, and then the sequence repeats. After a later hang,
`review_blocked_trainer` refuses a restart while the unpromoted job is assigned, whichever other jobs the trainer has.

## Fix

A plug-in trains in its own process, so it cannot block the trainer or another ensemble's job. The leader's handling of blocked trainers is deleted.

## Tests

- `tests/services/test_trainer_plug_ins.py::test_other_ensembles_train_beside_a_hung_job_and_its_cancellation_kills_it`
