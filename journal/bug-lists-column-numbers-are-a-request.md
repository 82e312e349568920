# A row of column numbers is read as a request

With the row `1,2,3,4` below the header, `erase` erases user 3 (ER12).

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The command exited with 0, and user 3 was erased.

## Cause

Only a header that counts from 0 was checked.

## Fix

A first row that counts its columns from 1 is refused. With two columns, it is accepted if the next row has another number beside its id.

## Cost

A real first request `1,2,3` must be passed as an argument.

## Tests

- `tests/cli/test_list_summaries.py::test_row_of_column_numbers_is_refused`
