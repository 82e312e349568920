# `erase --file` erased a subtotal that sums its group

`erase --file` erased user 592 for a subtotal such as `DE Ergebnis,592` that sums its group's ids, unless a grand total followed. So it did for `DE Total,592` in a column with at most four values.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0, and had erased users that the list did not name.

## Cause

`check_no_subtotals` compared a number with its group's count, but not with its sum, and needed an English label or two equal ones.

## Fix

`data/readers/subtotals.py` compares every id with the sum of each run of rows directly above or below it, and with the length of the adjacent group. It
has no vocabulary. A match is refused if one of the row's cells is unlike those of all requests, or if the number is too large for a coincidence: 100 for
the first or last rows, and 1,000 times the row count elsewhere. Refusing every match was rejected, because a long list of dense ids nearly always has one.

The first attempt needed a label with another form than the group's key. The property test showed that `Samtals` has the form of `DE`.

## Cost

About one of 1,000 tables of numeric ids below 3,000 has such a sum by chance, and fewer with longer ids. That request must be given as an argument.
For example, a table that starts with 104, 389 and 493 is refused even if every row has a date, although 0.5.0 accepts it. Exempting a row whose other
cells look like those of a request was rejected: a pivot table puts a group's bare key, which may be a date, next to its sum.

## Tests

- tests/cli/test_erasure_lists.py::test_subtotal_that_sums_its_group_is_not_erased
- tests/cli/test_erasure_lists.py::test_list_with_subtotals_erases_no_unlisted_user
