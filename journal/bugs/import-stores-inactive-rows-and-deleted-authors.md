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

`_airbyte_active_row` and `_airbyte_end_at` mark deleted rows. `[deleted]` and `[removed]` are markers of a missing id. A plain `is_active` is not one, because it usually describes an account.

## Cost

`check-ids` lists such a stored id, whose erasure needs `--verbatim-ids`.

## Tests

- `tests/files/readers/test_deleted_rows.py`
- `tests/cli/test_import_records.py::test_placeholder_of_a_deleted_author_is_refused`
