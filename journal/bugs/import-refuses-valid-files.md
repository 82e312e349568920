# Valid files are refused with a wrong cause

Parquet's JSON type as `labels`, 16-byte UUIDs in `score`, and the CSV export of a user named `author` who wrote "message".

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

"must be a JSON object", "Invalid UTF8 payload" and "holds column names".

## Cause

The JSON type was not unwrapped, `score` decoded ids as text, and the search for a second header ignored the export's marker.

## Fix

`decode_column` unwraps the type, `score` decodes ids as `import` does, and a row with the export's `cell_escape` is no header.

## Cost

None.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_parquet_json_and_binary_uuids_are_read`
- `tests/files/readers/test_skipped_rows.py::test_export_whose_cells_are_column_names_is_no_second_header`
