# `erase --file` can misread a number with an unknown label

Below a list of numeric ids, a row such as `Requests this year,500` erases user 500 if 500 is not the list's count. Above the header, `Urgent: 28` is skipped as a title.

Status: open.

## Found by

Lists written by hand after the fixes for [other users](bug-lists-other-users-are-erased.md) and [skipped users](bug-lists-listed-users-are-skipped.md).

## How it showed

`erase` exited with 0 for both lists, against an in-memory set of users. `--dry-run` lists the ids that it would erase.

## Cause

The first row has the form of the request `Jan van Dyk,500`, and the second that of the title `Week: 28`. With sequential ids, both numbers are stored users.

## Fix

None was found. Only the meaning of the words differs, so any rule on form or on stored users also refuses ordinary lists, which must need no flag.

## Cost

None.

## Tests

`tests/cli/test_erasure_lists.py::test_labeled_number_is_read_correctly_or_refused` is expected to fail.
