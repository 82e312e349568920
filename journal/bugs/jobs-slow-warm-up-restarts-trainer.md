# Erasures restart a trainer again and again during a slow warm-up

With two plug-in ensembles, if the unpromoted one's first call takes over 5 s, as with a JIT compiler, an erasure every few seconds can restart
a trainer before that call ends, each time. No erasure is then `retrained`, and that ensemble loses its voters (P7).

Status: fixed.

## Found by

The independent test of the fix for [the warm-up beside another plug-in](jobs-plug-in-warm-up-trains-at-once.md).

## How it showed

With one trainer, a first call of 12 s and an erasure every 4 s, the trainer restarted about every 10 s, and none of 20 erasures was `retrained`
in 80 s. Before that fix, the test passes without a restart.

## Cause

`Trainer._warm_up_plug_in` runs in the job's thread, and cannot be cancelled. An erasure preempts that job, and the promoted plug-in's job waits
for the thread. `JobWatchdog` restarts the trainer after `PREEMPTION_TIMEOUT_SECONDS`, and the new process repeats the warm-up.

## Fix

Neither the watchdog nor the supervisor restarts a trainer in the first 120 s of a warm-up. The limit ends one that never returns.

## Cost

Once for each trainer process, a job of the promoted plug-in may wait for another plug-in's whole warm-up. A warm-up of over 120 s
can still be interrupted.

## Tests

- tests/system/test_slow_warm_up.py::test_erasure_is_retrained_although_later_ones_cancel_the_job_with_the_warm_up
- tests/services/test_trainer_watchdog.py::test_warm_up_defers_the_restart_for_a_cancelled_job_until_its_timeout
