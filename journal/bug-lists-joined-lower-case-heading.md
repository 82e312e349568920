# `erase --file` misses an id that is joined to a lower-case heading

If `cat` joins lists without a final line break under a lower-case heading such as `email`, and the last id does not end in a digit,
`erase --file` erases `bob@example.comemail` and that user stays. Check the ids without a match.

Status: open.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0 and reported one id without a match. The user's record remained. Under the heading `Email`, the list is refused.

## Cause

`_check_no_joined_heading` requires a digit before a lower-case heading, even if the line is no user and its start is one.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erase_input_checks.py::test_address_with_a_joined_heading_is_refused
