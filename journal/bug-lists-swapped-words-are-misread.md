# `erase --file` does not notice one row whose user name and note are swapped

In a list of user names, the single row `art17,bob` under `user_id,note` erases `art17` and leaves `bob`.

Status: open.

## Found by

Review of the fix for [refused lists](bug-lists-ordinary-lists-are-refused.md).

## How it showed

`erase` exits with 0 against an in-memory set of users. A preview shows `art17` as `no_match`.

## Cause

The row has the form of the request `eva77,urgent`, where eva77 has no records and some user is named `urgent`.

## Fix

Refusing the row was tried, and refused that ordinary list. The header now decides if the next row has the header's order.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_one_row_with_swapped_words_is_read_correctly_or_refused
