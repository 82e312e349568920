# `erase --file` refuses a request with an unusual name as a total

Among full names, a first or last request is refused as a total if its name has one word, is in lower case or is in a script without case. Delete the row, and pass its id as an argument.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 1 for the last row `500,ed fox`. 0.3.0 accepts the list.

## Cause

`_find_column_form` requires several words, of which the last starts with an upper-case letter.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_last_request_with_an_unusual_name_is_erased
