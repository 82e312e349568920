# `score` reads a TSV file of one column as CSV

Every separator fits a header of one column, and the comma was taken.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

Two stray quotes gave 2 scores for 4 rows, and a comma in a text was refused.

## Cause

The search for the separator ignored the format.

## Fix

In a TSV file, the tab comes first.

## Cost

None.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_tsv_file_of_one_column_is_not_read_as_csv`
