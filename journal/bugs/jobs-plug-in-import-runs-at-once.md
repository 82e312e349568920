# A plug-in's import runs beside another plug-in's training

With two plug-in ensembles that use a global random generator, a module that seeds it at import can change the other ensemble's served weights,
which then fail their audit (P5). Seed it in the constructor or in each slice.

Status: fixed.

## Found by

A reading of [the fix for the constructor](jobs-plug-in-constructor-runs-at-once.md).

## How it showed

The test of that bug fails if the module seeds the generator.

## Cause

A trainer imports the module before it waits for the jobs of other plug-ins.

## Fix

An attempt imported it after that wait, and was undone. In an independent test, a promoted plug-in's retrain then waited 36 s for a candidate's slow
import, and an import that hung stopped the retrains of a built-in model too. [A process for each ensemble](../decisions/plug-in-processes.md) avoids both.

## Cost

Each slot holds an interpreter for each plug-in ensemble.

## Tests

- `tests/system/test_plug_in_constructor.py`
