# `erase --file` refuses a request with an unusual name as a total

Among full names, a first or last request with a name of one word or in lower case is refused as a total if its id has under five digits, or another length than most ids. Delete the row, and pass its id as an argument.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 1 for the last rows `500,ed fox` and `500,王伟`. 0.3.0 accepts the lists.

## Cause

`_find_column_form` requires several words, of which the last starts with an upper-case letter.

## Fix

Fixed: the row is a request if its text is in a script that the headings and other rows lack. It also is if its id has the usual length, of at least five
digits, and its text has no more words than the names. A tally of requests is far below the typical id.

Open: a short id. Below full names, the request `Max,500` and the footer `Max,500` are the same bytes, and `500,ed fox` has the form of `500,to do`.
Accepting them would erase user 500 for the footer, which cannot be undone, so the refusal stays.

## Cost

A footer is erased if its number has the length of the ids, at least five digits, and is neither their count nor their sum.

## Tests

- tests/cli/test_erasure_lists.py::test_request_with_an_unusual_name_and_a_long_id_is_erased
- tests/cli/test_erasure_lists.py::test_last_request_with_an_unusual_name_is_erased (expected to fail for `ed fox`)
