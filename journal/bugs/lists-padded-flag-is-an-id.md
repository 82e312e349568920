# `--trim-ids` turns a padded flag into a user id

With `--trim-ids`, a non-breaking space before `--dry-run` makes it an id, and the command erases the users.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The user was erased.

## Cause

The argument parser saw no flag, and the ids were trimmed afterwards.

## Fix

An argument that starts with two hyphens only after trimming is refused.

## Cost

None.

## Tests

- `tests/cli/test_erase_typographic_dashes.py::test_flag_after_a_non_breaking_space_is_refused`
