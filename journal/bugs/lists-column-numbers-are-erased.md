# `erase --file` reads a row of column numbers as a request

If a row such as `1,2,3,4` numbers the columns below the header of a list, `erase` erases the user whose id is the position of the id column.
Delete that row.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

On a running cluster, a list with `user_id` in its third column erased user 3.

## Cause

`_is_numbering` counts from 0, and applies only to a header that is selected by position.

## Fix

A first row that counts its columns from 1 is refused. With two columns, it is accepted if the next row has another number beside its id.
The first attempt missed such a row with an empty cell.

## Cost

A real first request `1,2,3` must be passed as an argument.

## Tests

- `tests/cli/test_list_summaries.py::test_row_of_column_numbers_is_refused`
- `tests/cli/test_second_header_rows.py`
