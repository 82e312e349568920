# `erase --file` misread joined tables of lower-case words, and a swapped first row

After the lower-case header of a second table with another column order, the notes were erased as users and the listed users stayed. So did the user of a first row with swapped cells.

Status: fixed.

## Found by

The independent test of the clients, and its generator of lists.

## How it showed

Below `user_id,channel` and `source,login`, `erase` exited with 0, erased the user `phone`, and left three listed users.

## Cause

The stored users were consulted only where the form of a column changed against the previous row.

## Fix

- After a row of words that names no user, the list is refused if the other column has more users below it than the id column and the cells above have together.
- A row is refused if its id is unknown, another cell is a user, and one of the two has a form that no other row has in that column.

## Cost

A list of user names with a column of words usually needs a preview, and is then refused while records are unreadable.
[Some swapped rows](lists-line-has-the-form-of-another-kind.md) are still misread.

## Tests

- tests/cli/test_erasure_lists.py::test_joined_tables_whose_cells_all_have_one_form_are_refused
- tests/cli/test_erasure_lists.py::test_single_swapped_row_of_a_stored_user_is_refused
