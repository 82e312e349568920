# `import --wait` failed with `ingest_token` after it had stored the records

With `ingest_token`, `import --wait` stored every record, and then exited with 1 and only said that it needs the monitor scope.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The first command of the importing manual, run with the token for a data pipeline, printed no counts. With `--json`, it printed only the error `forbidden`.

## Cause

`--wait` polls `GET /v1/status`. The command neither checked that scope before it sent, nor reported its result after the refusal.

## Fix

With `--wait`, the command reads the status before it validates, in a dry run too. A refusal says that nothing was imported, and names both ways out. Opening the status
to `ingest_token` was rejected, because it shows erasures and nodes.

## Cost

One more request.

## Tests

- tests/system/test_client_scopes_and_limits.py::test_import_with_wait_and_ingest_token_succeeds_or_stores_nothing
