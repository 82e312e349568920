# `erase --file` takes a heading with a space above `auth0|` ids for a title

With a column position, `erase --file` refuses a heading of several words, such as `Login Name`, if the first id has a vertical bar, as
`auth0|5f7c` does. `--delimiter` does not help. Give the heading's text as `--user-id-column`.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`Login Name,reason` above two requests, with `--user-id-column 1 --delimiter ,`, gave "line 1 may be a title above the header".
0.5.0 accepts the list, and so does this release under `Login,reason`.

## Cause

`is_sentence` in `_check_unnamed_header` also applies if the header has several columns, or the separator is given.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_list_regressions.py::test_heading_with_a_space_is_accepted_above_ids_with_a_vertical_bar
