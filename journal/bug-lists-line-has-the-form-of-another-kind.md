# `erase --file` misreads a line that has exactly the form of another kind

A footer whose label can be a name or a note, such as `Samtals,500` below first names, erases user 500 if 500 is neither the count nor the sum. A row with swapped cells is misread if both columns have one form, or its note is a user. Above the header, an id is skipped if it reads as a date (`Also erase 2026`), or has no records and another form than the listed ids.

Status: open.

## Found by

The fix for [labeled numbers](bug-lists-labeled-number-is-misread.md).

## How it showed

`erase` exits with 0 against an in-memory set of users. It prints which lines it read and skipped.

## Cause

Each line has a twin with the same form and the same stored users, which must be read the other way: the requests `Eva,500` and `502,311`, and the titles
`Erasure requests 2026` and `Löschliste`.

## Fix

None is possible from the file and the records: a rule that refuses these lines also refuses every list of first names or ticket numbers, or every title with a year or
of one word.

## Cost

None.

## Tests

tests/cli/test_erasure_lists.py::test_line_with_the_form_of_another_kind_is_read_correctly_or_refused is expected to fail.
