# `erase --file` skipped an id that is joined to another word

Above the header, `erase --file` skipped a stored user in a line such as `Also erase user#2811`, `Dringend Nr.2811` or `Jimmy Page,28`.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0, and the user stayed.

## Cause

`data/skipped_lines.py` split a word at five listed characters only, and its pattern for a page number spanned two cells.

## Fix

A word is split at every punctuation mark and change of script, and each sequence of its parts is looked up. So is a number that is joined to letters,
unless it has at most two digits, or its word is a date, a hash or an address. A month, `Art` or `Page` at the end of a cell does not explain the next cell.

Looking up every run of digits was rejected: with sequential ids it refuses `Q1`, `UTC+1` and `31.03.2026`.

## Cost

A title with a code such as `DSAR-4711` is refused if the ids are numbers and user 4711 exists. It has the form of `Kunde-4711`.
Among sequential ids this also refuses the titles `Office365` and `CCPA 1798.105`, which 0.5.0 accepts. They have the forms of `Kunde365` and
`Nr 1798.2811`, so only a list of product and statute names could exempt them. The error names the line, which must be deleted.

## Tests

- tests/cli/test_erasure_lists.py::test_joined_id_above_the_header_is_not_skipped
- tests/cli/test_erasure_lists.py::test_stored_id_that_is_joined_to_a_word_above_the_header_is_refused
- tests/cli/test_erasure_lists.py::test_title_needs_no_flag_although_its_numbers_are_users
