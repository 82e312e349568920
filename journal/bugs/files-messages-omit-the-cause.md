# Two messages about files omit the cause

`erase --file` advised an encoding for a Parquet file, and `import` did not say that undated records outlive a retention limit.

Status: fixed.

## Found by

An independent, model-run test of files, which saw it once.

## How it showed

A row of 2020 with a column named `timestamp` stayed under `max_age_days = 30`, without a notice.

## Cause

Neither case had a message of its own.

## Fix

`erase --file` names Parquet and a directory. `import` warns of undated records under retention. They still never expire, as the manual states.

## Cost

None.

## Tests

- `tests/cli/test_record_files_as_lists.py::test_directory_and_parquet_file_are_named_as_such`
- `tests/cli/test_import_records.py::test_undated_records_under_retention_get_a_warning`
