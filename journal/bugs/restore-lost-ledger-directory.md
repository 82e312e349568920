# A restore does not notice that one member has lost only its ledger

If one member of three has lost its `ledger` directory but not its disk, `restore --config` runs without `--allow-two-ledgers` (BK13). If another
member was rolled back too, and there is no ledger archive, an erased user can return. Keep a ledger archive.

Status: open.

## Found by

A reading of [the fix for an empty disk](restore-replacement-skips-consent.md).

## How it showed

The restore exited with 0.

## Cause

The empty ledger copies those of its peers before the restore asks it, and only an empty disk gets the file `awaits-restore`.

## Fix

That fix was the only attempt. A ledger could record that it started empty until it has served a leader, which was not built.

## Cost

None.

## Tests

- `tests/system/test_replacement_consent.py`
