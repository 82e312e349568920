# `import` refused standard UUID bytes because of one block

`import` refused one of 16 Parquet files whose ids are 16 plain bytes and that have a row group with a single user. So it did for a directory with such a part, and a gateway for such an Arrow batch.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A file of 1,001 rows in row groups of 1,000 was refused, although its first group shows the byte order. 0.3.0 imports it.

## Cause

`_check_uuid_layout` decided for each block, not for the file.

## Fix

One `UuidOrderCheck` collects the evidence of a whole Arrow stream, file or directory, and decides after the last value. Part files that a shell has expanded share
one too. Other arguments do not, because they may come from different writers.

## Cost

`import` reports an ambiguous byte order only at the end of its validation, still before it sends a record.

## Tests

- tests/data/test_whole_input_checks.py::test_uuid_order_is_decided_for_the_whole_file
- tests/data/test_whole_input_checks.py::test_uuid_order_is_decided_for_the_whole_directory
- tests/data/test_whole_input_checks.py::test_uuid_order_is_decided_for_the_whole_arrow_stream
- tests/cli/test_import_records.py::test_checks_of_a_column_cover_all_files
