# `erase --file` refused a list with `user_id` as a value

If another column had the id column's heading as a value, such as `user_id` under `identifier_type`, a request whose id had no digit was refused as a second header.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 1 for the rows `ann,user_id` and `bob,user_id`. 0.3.0 accepts the list.

## Cause

`_check_no_second_header` examined each row alone.

## Fix

The cell is a value if its column also has it beside an id with a digit or an `@`, or beside more than half of the ids, and at least two.

## Cost

None. Any other such row has the form of the second header `name,user_id`, and is still refused.

## Tests

- tests/cli/test_list_regressions.py::test_column_may_have_the_id_heading_as_a_value
- tests/cli/test_list_regressions.py::test_second_header_with_the_id_heading_in_another_column_is_refused
