# A slow build that holds the GIL delays the promoted ensemble

While a plug-in holds the GIL, its trainer cannot cancel the job or restart. A build with such a plug-in can occupy every slot
until its slices end.

Status: fixed.

## Found by

The developer who fixed [the same delay without the GIL](jobs-slow-build-blocks-training.md).

## How it showed

With one slot and a deleted build blocked in one native call, a new record of the promoted ensemble was not trained in 20 s.

## Cause

The poll and the watchdog are Python code in the job's interpreter. The leader stopped counting the silent trainer, but nothing
freed it.

## Fix

While a trainer calls a plug-in, it writes heartbeats to a pipe of its supervisor, on a node or a worker. After 5 s without one, the
supervisor reports to the leader each second. It kills the trainer if the ensemble is deleted, or if it is unpromoted, the job is no
longer assigned, and a job of the promoted ensemble waits for a slot.

Killing every silent trainer was rejected, because a long call could then never finish. A killed trainer cannot report its delay, so
the leader also learns the timeout from the supervisor's reports. The time for which a trainer is paused does not count.

## Cost

The promoted ensemble waits for about 5 s and one restart of a trainer, which loses its current slice. The protocol has the new
request `ReportBlockedTrainer`, which workers may send too. A call of the promoted ensemble's own plug-in is never interrupted.

## Tests

- `tests/system/test_blocked_trainers.py::test_promoted_plug_in_trains_after_a_blocked_build_is_deleted`
- `tests/system/test_blocked_trainers.py::test_build_that_holds_the_gil_yields_to_an_erasure_and_then_finishes`
- `tests/control/test_unpromoted_ensembles.py::test_blocked_trainer_is_restarted_only_for_work_of_the_promoted_ensemble`
