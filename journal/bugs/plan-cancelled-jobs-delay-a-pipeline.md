# `expunge plan` overestimated the recovery of a fast model

A simulated trainer computed the jobs of its pipeline even after their cancellation, so a wave that restarts many short jobs got far too long a recovery.

Status: fixed.

## Found by

The ablations of [the scheduler's constants](../decisions/scheduler-constants.md).

## How it showed

128 shards with retrains of 0.1 s on 16 slots, under 500 requests in 0.5 s, recovered in 30 s. The slots were idle for most of it. With the fix it takes 2.0 s. Retrains of 1 s or more are not pipelined, and were not affected.

## Cause

Each trainer kept only the time at which its last pipelined job would end. A cancellation did not lower it.

## Fix

Only the first job of a pipeline has a finish time, and its end or its cancellation starts the next. A first attempt only forgot the cancelled job's time, which left gaps before the jobs behind it: 3.7 s.

## Tests

- `tests/control/scheduling/test_waves.py::test_cancelled_jobs_do_not_delay_a_simulated_trainers_pipeline`
