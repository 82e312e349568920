# A slow build that holds the GIL delays the promoted ensemble

While a plug-in holds the GIL, its trainer cannot cancel the job or restart. A build with such a plug-in can occupy every slot
until its slices end.

Status: open.

## Found by

The developer who fixed [the same delay without the GIL](bug-jobs-slow-build-blocks-training.md).

## How it showed

With one slot and a deleted build blocked in one native call, a new record of the promoted ensemble was not trained in 20 s.

## Cause

The poll and the watchdog are Python code in the job's interpreter. The leader stops counting the silent trainer, but nothing
frees it.

## Fix

None yet. A plug-in avoids it by releasing the GIL. The supervisor could kill a silent trainer, but it does not know whether the
job is still assigned, and an assigned one must finish. Running plug-ins in a child process would solve it, and was not attempted.

## Cost

None.

## Tests

- `tests/system/test_blocked_trainers.py::test_promoted_plug_in_trains_after_a_blocked_build_is_deleted`
