# `erase --file` refused a list because one id ended like its heading

`erase --file` refused a list in which an id ended with the id column's heading, such as `MREID` under `ID`, even with `--verbatim-ids`. Most lists
of 5,000 random alphanumeric ids under `ID`, or of 50,000 under `id`, have such an id.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

50,000 random ids of 28 letters and digits under `id,reason` gave "line 28383 ends with the heading; remove the heading from that line".
That advice truncates a valid id, so its user would not be erased. 0.5.0 accepts the list, and so does this release under `user_id`.
Of 20 simulated lists, 19 have such an id with 50,000 rows under `id`, and 16 with 5,000 rows under `ID`.

## Cause

`_check_no_joined_heading` matched a heading of any length. It ignored that the id had the length of all others, and that it had records.
It also checked tables of several columns, where a joined header changes the number of fields.

## Fix

The file's own heading is searched for only in a table of one column whose ids differ in length, and a match is accepted if it is a known user.
A spelling of `user_id` is still refused in every list.

## Cost

In such a table, a matching id that has no records and was never erased must be given as an argument.

## Tests

- tests/cli/test_list_regressions.py::test_stored_id_that_ends_like_the_heading_is_erased
- tests/cli/test_list_regressions.py::test_id_of_one_column_that_ends_like_the_heading_is_erased
- tests/cli/test_list_regressions.py::test_id_with_a_joined_heading_is_refused
