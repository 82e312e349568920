# After a move back, `archive_repaired` tells the operator to look for damage

Status: fixed.

## Found by

An independent, model-run test, as an unconfirmed lead.

## How it showed

On three real nodes, an erasure was acknowledged in one archive and purged in the next. 10 s after a move back, the notice said that the archive "had lost 1 item(s)", and to find out what deletes its files.

## Cause

The back-fill copies only later entries. The scrub then adds the final record of the earlier erasure, and cannot tell one that was never written from one that was deleted.

## Fix

The notice stays, because the record was missing. Its message names both causes.

## Cost

None.

## Tests

`tests/system/test_ledger_archive_checks.py::test_gap_is_reported_and_repaired_from_the_ledger` requires the notice, and that it names a move.
