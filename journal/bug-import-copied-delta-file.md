# A data file that was copied out of a Delta table imports with its deleted rows

Outside its table, a Delta data file is plain Parquet, so `import` stores the rows that the table has deleted.

Status: open.

## Found by

The independent test of the clients.

## How it showed

A file of `deltalake` was refused inside its table. Its copy imported, and the deleted row voted.

## Cause

Only the table's log records the deletion.

## Fix

None was found. Refusing by the file's name was rejected, because Spark names plain Parquet output in the same way. The test writes its file with
Arrow, not with `deltalake`.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_undetectable_inputs.py::test_data_file_is_refused_outside_its_delta_table_too
