# `erase --file` took a header for an id

The line `bob2User ID`, from `cat` of a file without a final line break, was erased as one id, and `bob2` stayed. Two other headers were read as requests too, and a request as a header.

Status: fixed.

## Found by

A lead of the independent test of the clients, and the property tests of lists with 25,000 examples.

## How it showed

`erase` exited with 0 against an in-memory set of users, and listed users stayed.

## Cause

- A joined heading was recognized only in the exact spelling of the first file's.
- With a column position, a title above a table with vertical bars was taken for the header of one column. The words of a header that was chosen by position were not looked up.
- A translated second header passed if a third column with ids had moved into the id column, because the columns then seemed to mix their forms.

## Fix

An id is refused if it ends with the file's heading or any spelling of `user_id`. With a position, a first id that has a separator and looks like a heading is
refused, and so is an unknown heading with a word that is a user. A single row of words among generated ids needs earlier rows as evidence that the columns mix their forms.

## Cost

A user name that ends with `userid` must be given as an argument.

## Tests

- tests/cli/test_erasure_lists.py::test_subtotal_or_header_among_the_requests_is_refused
- tests/cli/test_erasure_lists.py::test_ambiguous_list_erases_nobody
- tests/cli/test_erasure_lists.py::test_any_list_erases_exactly_its_users_or_none
