# An access request omits the records under a damaged spelling of the id

With `user_id_type = "string"`, `export --user-id 7` omits the records under `7.0` and exits with 0, although `erase` and `receipt` report them. Run `check-ids`, and export those spellings with `--verbatim-ids`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

With one record under `7` and one under `7.0`, the export had one record and no note. `erase --dry-run 7` listed the other one.

## Cause

`POST /v1/user-exports` does not search for damaged spellings, and `export_token` may not call `POST /v1/damaged-id-searches`.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_client_scopes_and_limits.py::test_user_export_reports_records_under_a_damaged_spelling
