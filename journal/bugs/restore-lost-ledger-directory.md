# A restore does not notice that one member has lost only its ledger

If one member of three has lost its `ledger` directory but not its disk, `restore --config` runs without `--allow-two-ledgers` (BK13). If another
member was rolled back too, and there is no ledger archive, an erased user can return. Keep a ledger archive.

Status: fixed.

## Found by

A reading of [the fix for an empty disk](restore-replacement-skips-consent.md).

## How it showed

The restore exited with 0.

## Cause

The empty ledger copies those of its peers before the restore asks it, and only an empty disk gets the file `awaits-restore`.

## Fix

[Every cluster has an archive](../decisions/required-archive.md), which has every acknowledged erasure, so a restore no longer counts ledgers.
One that cannot read the archive, or finds a ledger that never had one, needs `--skip-archive-check`. A ledger could instead record that it
started empty until it has served a leader, which was not built.

## Cost

None.

## Tests

- `tests/system/test_replacement_consent.py`
