# A plug-in's constructor runs beside another plug-in's training

With two plug-in ensembles that use a global random generator, a constructor that seeds it can change the other ensemble's served weights,
which then fail their audit (P5). `check-model` passes such a plug-in. Give each slice a generator of its own.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

Both ensembles used a plug-in that calls `np.random.seed` in `__init__`, and under a lock in each slice. After a restart, an erasure gave the only
trainer a job of each, and the promoted shard failed its audit. Without the call in `__init__`, it passed.

## Cause

`_run_job` in `services/trainer/server.py` calls `_load_model` before it waits for the threads of other plug-ins. This is a cost of
[the fix for the warm-up](jobs-plug-in-warm-up-trains-at-once.md) that the manual does not state.

## Fix

A job loads its model on first use. A plug-in's constructor is part of its warm-up, after the wait for other plug-ins. A rewrite
needed the model only to recognize an old format, which only the founding ensemble can have, and a trainer loads that one at its start.

## Cost

The constructor counts towards the 120 s for which a warm-up defers a restart of the trainer. [The import](jobs-plug-in-import-runs-at-once.md) is not ordered.

## Tests

- `tests/system/test_plug_in_constructor.py`
