# `import --keep-undated` ignores an original in another file

The correction of an expired message was stored without a date, so it never expired. No release has this bug.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

`import` exited with 0, and the correction's `created_at` was null.

## Cause

With the flag, and for a Parquet export, the search for originals in the files was skipped.

## Fix

Every file's corrections are searched for. The flag only decides whether a correction without an original is an error.

## Cost

Under retention, an export with an undated correction is read once more.

## Tests

- tests/cli/test_import_records.py::test_keep_undated_takes_the_date_of_an_original_in_another_file
