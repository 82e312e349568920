# Stray quotes hide a request whose id is shorter than the others

Two notes with one quote each joined two rows of a list.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

The command reported no unmatched id and exited with 0, and a listed user stayed.

## Cause

A ticket column admits numbers of any length, but the search of quoted lines looked only for the median length.

## Fix

Any number counts if it is in the id's column of a quoted line that has a whole row's fields.

## Cost

Such a list needs `--count`.

## Tests

- `tests/cli/test_record_files_as_lists.py::test_stray_quotes_do_not_hide_a_shorter_id`
