# Inactive rows, and a dump's deleted authors, are imported

Airbyte's history tables mark old rows with `_airbyte_active_row`, and dumps of forums write `[deleted]` as the author.

Status: fixed.

## Found by

An independent, model-run test of files, which saw it once.

## How it showed

Such rows were stored, where no erasure of their real user reaches them.

## Cause

The lists of markers lacked these names.

## Fix

`_airbyte_active_row` and `_airbyte_end_at` mark deleted rows. `import` refuses the users `[deleted]` and `[removed]`. A plain `is_active` is not one, because it usually describes an account.

## Cost

A request still stores such an id, and `check-ids` does not list it. `expunge erase '[deleted]'` removes its records.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- `[deleted]` was a damaged id on every path, so the export of a cluster that had stored it was refused, and so was its erasure. Only `import` refuses it now, and not in an export.

## Tests

- `tests/files/readers/test_deleted_rows.py`
- `tests/cli/test_import_records.py::test_placeholder_of_a_deleted_author_is_refused`
- `tests/files/readers/test_skipped_rows.py::test_export_of_records_that_an_earlier_release_stored_is_imported`
- `tests/cli/test_record_files_as_lists.py::test_stored_marker_of_a_deleted_author_is_erased`
