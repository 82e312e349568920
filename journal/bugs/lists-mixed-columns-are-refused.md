# `erase --file` refused lists with a column of contacts or display names

If the ids and another column both mixed addresses and phone numbers, or forms of user names, row after row was refused as the start of another table. No release has this bug.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

A list of 300 rows was refused, and again after each deletion of the named line. 0.3.0 accepts it.

## Cause

Two adjacent rows whose forms crossed by chance counted as proof of a new column order.

## Fix

Forms alone decide only if the columns do not mix them elsewhere. Otherwise a refusal needs a stored user in the other column. If that column has over 20
distinct values, it needs more users there than in the id column.

## Cost

In such columns, a swapped row or a second table is not found unless its users have records.

## Tests

tests/cli/test_erasure_lists.py::test_columns_that_mix_the_same_forms_need_no_flag
