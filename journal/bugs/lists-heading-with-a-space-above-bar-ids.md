# `erase --file` took a heading with a space above `auth0|` ids for a title

With a column position, `erase --file` refused a heading of several words, such as `Login Name`, if the first id had a vertical bar, as
`auth0|5f7c` does. `--delimiter` did not help.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`Login Name,reason` above two requests, with `--user-id-column 1 --delimiter ,`, gave "line 1 may be a title above the header".
0.5.0 accepts the list, and so does this release under `Login,reason`.

## Cause

`is_sentence` in `_check_unnamed_header` also applied if the header had several columns, or the separator was given.

## Fix

`is_sentence` applies only to a header of one cell without `--delimiter`, because only that can hide the separator.

## Cost

A single column of such ids under such a heading needs `--delimiter`, or the heading's text.

## Tests

- tests/cli/test_list_regressions.py::test_heading_with_a_space_is_accepted_above_ids_with_a_vertical_bar
