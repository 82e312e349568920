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

A pin waits until the due cutoff is in effect. Holding only the reply would have left the same gap after each midnight. At first a pin used the
due cutoff at once, which [a rollback could undo](retention-rollback-undoes-expiry.md).

## Cost

None.

## Tests

- tests/control/test_retention.py::test_pin_waits_until_the_ledger_has_the_confirmed_cutoff
