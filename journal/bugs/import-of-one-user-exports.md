# The import of one user's file fails after it was stored, and is logged as an access request

While a restore's records are copied, the import of one user's file exits with 1 although it was stored. At any time, it is logged as an export of that user.

Status: fixed.

## Found by

A review of the code.

## How it showed

Exit status 1 with `ensemble_busy`, which was reproduced with a stub of the client only. On a running cluster, the log had `exported the records of a user` after an import.

## Cause

To count conflicts, the import exported the user's records, and it caught only two of that call's errors.

## Fix

It calls `POST /v1/conflict-searches`, which returns only record ids, and no error of that call fails the import. A flag that omits the log line was rejected,
because any caller could hide an export with it.

## Cost

One more route. While a restore copies records, the import prints no note about conflicts.

## Tests

- `tests/cli/test_import_conflicts.py::test_import_succeeds_if_the_stored_records_cannot_be_searched`
- `tests/system/test_id_spellings.py::test_access_request_leaves_an_audit_line_without_the_id`
