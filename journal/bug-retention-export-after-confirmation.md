# An export directly after `confirm-retention` has expired records

For the milliseconds between a confirmation and its ledger entry, exports and backups used the old cutoff.

Status: fixed.

## Found by

The independent test of alarms and health.

## How it showed

An export on the same connection had 83 records from before the cutoff that the reply had named.

## Cause

The reply, the status and ingest used the cutoff that is due. A pin used the one in the ledger.

## Fix

A pin uses the due cutoff too. Holding the reply until the entry is written would have left the same gap after each midnight.

## Cost

None.

## Tests

- tests/control/test_retention.py::test_pin_has_the_confirmed_cutoff_before_the_ledger_does
