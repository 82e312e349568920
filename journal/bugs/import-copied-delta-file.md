# A data file that was copied out of a Delta table imports with its deleted rows

Without its table's log, deletion vectors and change data, a Delta data file that `deltalake` did not write is plain Parquet, so `import` stores the rows that the table has deleted.

Status: a stated limit. The last section has the outcome; the others describe the earlier releases.

## Found by

The independent test of the clients.

## How it showed

A file of `deltalake` was refused inside its table. Its copy imported, and the deleted row voted.

## Cause

Only the table's log records the deletion.

## Fix

`deltalake` 1.8.0 names `delta-rs` as the writer in each file's footer, so such a file is refused anywhere, as those of Iceberg and Hudi are.
That was checked with a file of `deltalake` itself.

A copy of the table without its log is also refused if it has `deletion_vector_*.bin` at its root, or `_change_data`.

No fix is possible for any other file. Take one plain Parquet file, and add it to a table with `CONVERT TO DELTA`, which writes only the log. A `DELETE` leaves
its bytes unchanged too. The original must import, and the identical copy from the table must not. Refusing by the file's name was rejected, because Spark
names plain Parquet output in the same way. Spark was not run.

## Cost

A file of `deltalake` is also refused if its table has deleted nothing.

## Tests

- tests/data/test_delta_files.py
- tests/data/test_undetectable_inputs.py::test_data_file_is_refused_outside_its_delta_table_too (expected to fail)

## Outcome

No reader can decide this case: the copy has the same bytes as a plain Parquet file that must import. It is damage before the input, so the manual no longer promises to detect every deletion of a source. It states the limit, and tells users to export the table's current rows. The expected failure asserted the impossible, and is deleted.
