# `import DIRECTORY` loads `_trash/`, and stops at `_manifest.json`

Files that Spark, Hive and 0.3.0 ignore were read as records. No release has this bug.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports.

## How it showed

The rows of `_trash/part-0.csv` were stored with exit status 0.

## Cause

The fix for [skipped files](import-skips-files-and-keeps-removed-rows.md) such as `_ann_.csv` read every path with a record extension.

## Fix

A path with a leading underscore is skipped and reported beside part files, or if its format is not that of the other files. Otherwise a file is read,
and a directory is refused by name, because `_kim/` and `_trash/` look alike.

## Cost

Such a directory must be moved or renamed. `_schema.csv` beside `bob.csv` is read, and stops the import.

## Tests

- tests/cli/test_import_records.py::test_metadata_of_a_dataset_is_skipped_and_reported
- tests/cli/test_import_records.py::test_ambiguous_underscore_directory_is_refused
