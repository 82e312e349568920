# `import` refuses standard UUID bytes because of one block

`import` refuses one of 16 Parquet files whose ids are 16 plain bytes and that have a row group with a single user. Use strings or the UUID type.

Status: open.

## Found by

The independent test of the clients.

## How it showed

A file of 1,001 rows in row groups of 1,000 was refused, although its first group shows the byte order. 0.3.0 imports it.

## Cause

`_check_uuid_layout` decides for each block, not for the file.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_whole_input_checks.py::test_uuid_order_is_decided_for_the_whole_file
