# The lookups of `ingest_token` were neither documented nor logged

Under retention, `ingest_token` can ask `POST /v1/correction-checks` whether a user is erased, and whether a record id is stored. The table of tokens omitted this, and the request was not logged.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

For an invented record id, `missing_indexes` listed a stored user and an unknown user, but not an erased one. For a real record id, it omitted the
stored record. One request tests 10,000 ids.

## Cause

The route runs the lookup of an undated correction, and treats a suppressed record as found. The `suppressed` count of an ingest shows an erasure too.

## Fix

The gateway logs each check with its caller and its number of records, and the table of tokens states what the replies show.

The token still learns these facts. Listing an erased record as missing would hide nothing: an undated correction of it gets `suppressed` from `POST /v1/records`, where
that of an unknown record gets 400, and neither stores anything. It would also make `import` refuse every file with a correction of an erased user.

## Cost

One log line for each check.

## Tests

- tests/system/test_client_scopes_and_limits.py::test_correction_check_hides_erased_users_or_the_token_table_states_it
