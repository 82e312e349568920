# An access request omitted the records under a damaged spelling of the id

With `user_id_type = "string"`, `export --user-id 7` omitted the records under `7.0` and exited with 0, although `erase` and `receipt` report them.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With one record under `7` and one under `7.0`, the export had one record and no note. `erase --dry-run 7` listed the other one.

## Cause

`POST /v1/user-exports` did not search for damaged spellings, and `export_token` may not call `POST /v1/damaged-id-searches`.

## Fix

The route runs the search of receipts, and refuses the export if it finds records. `verbatim_ids` exports exactly one spelling. Including the records was rejected:
`7.0` may be another user, whose messages would be disclosed.

## Cost

On a `string` cluster, an export also reads the shards of up to 23 other spellings, and fails while one is unreadable unless it has `verbatim_ids`.

## Tests

- tests/system/test_client_scopes_and_limits.py::test_user_export_reports_records_under_a_damaged_spelling
