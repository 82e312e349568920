# An empty column flag stores row numbers as ids

`--user-id-column ""`, as from an unset shell variable, selected the unnamed index column of pandas.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

The users `0`, `1` and `2` were stored, with exit status 0. Conversely, `--ignore-columns revision` was accepted, and the column still superseded records.

## Cause

An empty value ignored only some fields, and was a heading for the others.

## Fix

An empty value, or the field's name in `--ignore-columns`, ignores any optional field. An empty value for a required one is an error.

## Cost

An unnamed column must be given by position.

## Tests

- `tests/files/readers/test_damaged_id_columns.py::test_empty_column_flag_does_not_select_an_unnamed_column`
- `tests/files/readers/test_skipped_rows.py::test_ignored_revision_supersedes_nothing`
