# `ingest_token` can find out who is erased and which records are stored

Under retention, `ingest_token` can ask `POST /v1/correction-checks` whether a user is erased, and whether a record id is stored. The table of tokens omits this, and the request is not logged.

Status: open.

## Found by

The independent test of the clients.

## How it showed

For an invented record id, `missing_indexes` listed a stored user and an unknown user, but not an erased one. For a real record id, it omitted the
stored record. One request tests 10,000 ids.

## Cause

The route runs the lookup of an undated correction, and treats a suppressed record as found. The `suppressed` count of an ingest shows an erasure too.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_client_scopes_and_limits.py::test_correction_check_hides_erased_users_or_the_token_table_states_it
