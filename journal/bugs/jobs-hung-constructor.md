# An unpromoted plug-in that hangs in its constructor delays the promoted retrains

If an unpromoted plug-in hangs in its constructor or its warm-up, the promoted ensemble's retrains wait for the trainer's restart after
two minutes, and that can repeat (P7). Delete that ensemble.

Status: fixed.

## Found by

The independent test of [the fix for constructors](jobs-plug-in-constructor-runs-at-once.md).

## How it showed

With two slots and an erasure every 4 s, the 13th retrain of a built-in model took 99 s. The first retrain of a promoted plug-in had not
finished when a run of 45 s ended. In 0.6.0 each took 0.3 s at most, although a hung warm-up stopped the 13th there too.

## Cause

The constructor is part of the warm-up, which holds `_warm_up_lock` and defers restarts for 120 s. Other plug-ins wait for its thread. Each
later job of the ensemble waits for that lock even after its cancellation, so eight of them take every training thread.

## Fix

[A child process](../decisions/plug-in-processes.md) constructs the plug-in. A job that waits for it gives up its thread when it is cancelled.

## Tests

- `tests/services/test_trainer_plug_ins.py`
