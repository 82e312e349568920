# A text export with an undated correction needs `--keep-undated`

Under retention, another cluster refuses the CSV or JSON export of an undated correction without that flag.

Status: fixed.

## Found by

The fix for [imports under retention](import-retention-refuses-after-validation.md).

## How it showed

`import` exits with 1 before it sends a record, and names the flag.

## Cause

Only Parquet has metadata that marks an export.

## Fix

A text export repeats the `record_id` of each undated correction as `undated_record_id`. If the two are equal and `import` finds no original,
the correction stays undated. Other exports have no such column.

Recognizing the export by its columns, or by a marker in every row, was rejected. Users write corrections by editing such a file, and the
correction of an expired message would then never expire. This marker is only on records that had no date, and so cannot have expired.
A row that is copied to correct another record no longer matches it.

## Cost

`POST /v1/records` refuses the extra field, so a program that posts the rows of such a file must remove it. An export of 0.5.0 or earlier
still needs the flag.

## Tests

- tests/cli/test_import_records.py::test_text_export_with_an_undated_correction_needs_no_flag
- tests/cli/test_import_records.py::test_export_that_is_edited_into_the_undated_correction_of_another_record_is_refused
