# A move away from an unmounted archive leaves no pointer, and is `healthy`

Status: fixed.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

The old mount was dropped in the rolling restart that changed `ledger_archive`. The health had no problem, and a restore of an earlier backup, on a machine with the old mount, revived a purged user.

## Cause

An absent predecessor was retried in silence, on the assumption that it is absent for everyone.

## Fix

It raises `archive_pointer_missing`, until it has its pointer or a start with `--skip-archive-check` has declared it deleted.

## Cost

An archive whose files were moved needs one start with that flag.

## Tests

`tests/services/store/test_archive_moves.py::test_unmounted_predecessor_gets_its_pointer_when_it_is_back`
