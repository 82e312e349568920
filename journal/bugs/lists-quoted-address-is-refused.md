# A valid list with an address in a comment was refused

A quoted comment with the line `12, High Street` made `erase --file` refuse the list, and no flag accepted it.

Status: fixed.

## Found by

The independent test of suspected bugs.

## How it showed

"A quoted field spans 3 lines, of which one looks like another request", for a file that Python's `csv` module wrote.

## Cause

The check for stray quotes took the house number for an id, and had no override.

## Fix

Stray quotes open and close within requests, so the first or the last line of such a row names another user. A line between them is now
ignored if a space follows each of its separators. A comment that ends with `12, High Street` has the same bytes as two requests with stray
quotes. It is still refused, and `--multiline-quotes`, a flag that `import` has too, accepts it. A preview cannot decide this: user 12 usually exists.

## Cost

One new flag.

## Tests

`tests/cli/test_erasure_lists.py::test_unambiguous_list_of_stored_users_is_erased` and
`tests/cli/test_erasure_lists.py::test_advice_of_a_refusal_erases_the_list`.
