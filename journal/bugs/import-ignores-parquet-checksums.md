# `import` ignores Parquet's page checksums

One flipped bit in the dictionary page of `user_id` gave a user's records to another user.

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

The import exited with 0. The user's erasure matched nothing, and another user's export had the texts.

## Cause

pyarrow verifies and writes page checksums only on request.

## Fix

The reader verifies them, and `export`, `score` and `generate` write them. A file without checksums cannot be verified.

## Cost

One CRC-32 of each page that is read or written.

## Tests

- `tests/files/readers/test_damaged_id_columns.py::test_parquet_file_with_a_flipped_bit_is_refused`
