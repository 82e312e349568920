# `erase --file` erases a subtotal that sums its group

`erase --file` erases user 592 for a subtotal such as `DE Ergebnis,592` that sums its group's ids, unless a grand total follows. So it does for `DE Total,592` in a column with at most four values.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0, and had erased users that the list did not name.

## Cause

`check_no_subtotals` compares a number with its group's count, but not with its sum.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erasure_lists.py::test_subtotal_that_sums_its_group_is_not_erased
