# `erase --file` misreads joined tables of user names, punctuated ids and some footers

A second table of user names with another column order had its notes erased as users. `#ID` or `28.0` above the header was skipped, and some counts and sums were erased.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports. The footers were leads of the first fixes.

## How it showed

`erase` exited with 0. It erased the users `app` and `phone`, and two listed users stayed.

## Cause

The second table's first id needed the form of the first or previous id. A word kept its punctuation. A sum needed four ids, and a count had to be the
last row.

## Fix

- After a row that may be a header and names no user, the list is refused if an earlier note appears among the ids, or users appear in the other
  column.
- A word above the header is also tried without surrounding punctuation and `.0`. An ordinal such as `1.` is not, because titles start with those.
- A last id of at least 100 that is the sum of three others is a total. So is a labeled count in the second-last row.

The first attempt accepted users in the other column if any cell above named one. A single note that is also a user name defeated that.

## Cost

A request in the second-last row whose id equals the number of rows above it must be given as an argument. Lists of user names need a preview more
often, and are then refused while records are unreadable.

## Tests

- tests/cli/test_erasure_lists.py::test_joined_tables_of_stored_user_names_are_refused
- tests/cli/test_erasure_lists.py::test_stored_id_with_punctuation_above_the_header_is_refused
- tests/cli/test_erasure_lists.py::test_ambiguous_list_erases_nobody
