# `import --wait` fails with `ingest_token` after it has stored the records

With `ingest_token`, `import --wait` stores every record, and then exits with 1 and only says that it needs the monitor scope. Omit `--wait`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

The first command of the importing manual, run with the token for a data pipeline, printed no counts. With `--json`, it printed only the error `forbidden`.

## Cause

`--wait` polls `GET /v1/status`. The command neither checks that scope before it sends, nor reports its result after the refusal.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_client_scopes_and_limits.py::test_import_with_wait_and_ingest_token_succeeds_or_stores_nothing
