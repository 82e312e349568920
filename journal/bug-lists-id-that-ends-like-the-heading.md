# `erase --file` refuses a list because one id ends like its heading

`erase --file` refuses a list in which an id ends with the id column's heading, such as `MREID` under `ID`, even with `--verbatim-ids`. Most lists
of 5,000 random alphanumeric ids under `ID`, or of 50,000 under `id`, have such an id. Rename the column to `user_id`.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

50,000 random ids of 28 letters and digits under `id,reason` gave "line 28383 ends with the heading; remove the heading from that line".
That advice truncates a valid id, so its user would not be erased. 0.5.0 accepts the list, and so does this release under `user_id`.
Of 20 simulated lists, 19 have such an id with 50,000 rows under `id`, and 16 with 5,000 rows under `ID`.

## Cause

`_check_no_joined_heading` matches a heading of any length. It ignores that the id has the length of all others, and that it has records.
It also checks tables of several columns, where a joined header changes the number of fields.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_list_regressions.py::test_stored_id_that_ends_like_the_heading_is_erased
