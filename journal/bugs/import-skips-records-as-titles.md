# Valid rows are skipped as a header or a title

Without a label column, or with an empty `label` beside named labels, a record was not recognized as one.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

`import` of Spark's partitions without `--no-header` stored 8 of 12 rows, and of a sorted file 1 of 3. `score` wrote 2 of 3. All exited with 0. Conversely, a title of two cells was refused as a record.

## Cause

Only a valid `label` cell showed that a skipped line is a record.

## Fix

`files/readers/titles.py` refuses a header that neither a name nor an invalid label confirms. A line above the header is a record if it has a label, or all required cells. The one
exception has no label, and a space in its id while the ids below have none. `import` counts the skipped titles.

## Cost

With only positions, unknown headings and no label column, one column must be given by name. `score` refuses a title above a single column.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_first_row_without_a_label_column_is_not_taken_for_a_header`
- `tests/files/readers/test_skipped_rows.py::test_record_above_the_header_is_refused`
- `tests/files/readers/test_skipped_rows.py::test_title_is_skipped_and_counted`
