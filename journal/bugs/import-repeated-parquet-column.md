# A repeated column name in a Parquet file ends in a traceback

The reader raised `KeyError` for a file with two columns named `status`, as a join writes.

Status: fixed.

## Found by

A trial of unusual Parquet schemas, after a change of the reader.

## How it showed

It was seen in the reader alone, before anything is sent.

## Cause

Columns that may mark deleted rows are selected by name.

## Fix

The file is refused, with the name of the column.

## Cost

None.

## Tests

tests/data/test_dropped_input.py::test_repeated_marker_column_of_a_parquet_file_is_refused
