# A restore without a ledger or an archive does not warn of lost erasures

A backup of a cluster without an archive was restored after the loss of the ledger. Every later erasure was lost, and only the manual said so.

Status: fixed.

## Found by

A review of the known gaps of recovery.

## How it showed

The report had no finding.

## Cause

The report listed only losses of which some copy had evidence.

## Fix

The report has `erasures_unknown_since`, the start of the backup, whenever the ledger is lost and no archive has its end.

## Cost

One more field.

## Tests

- `tests/recovery/test_history.py::test_restore_whose_newest_ledger_is_the_backup_says_that_later_erasures_are_unknown`
