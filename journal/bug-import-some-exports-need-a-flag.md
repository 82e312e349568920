# A text export with an undated correction needs `--keep-undated`

Under retention, another cluster refuses the CSV or JSON export of an undated correction without that flag.

Status: open.

## Found by

The fix for [imports under retention](bug-import-retention-refuses-after-validation.md).

## How it showed

`import` exits with 1 before it sends a record, and names the flag.

## Cause

Only Parquet has metadata that marks an export.

## Fix

Recognizing the export by its columns was rejected. Users write corrections by editing such a file, and the correction of an expired message would
then never expire. A marker in each row would survive that edit too. So the two files can be the same bytes, and need opposite results: no fix is
possible, and the refusal names the cause and the flag.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_import_records.py::test_text_export_with_an_undated_correction_needs_no_flag
