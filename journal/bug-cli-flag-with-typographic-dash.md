# `erase` takes a flag with a typographic dash for a user id

If an editor has replaced the hyphens of `--dry-run` or `--record-id` with an en or em dash, `erase` takes the flag for an id and erases the
whole users. Only a terminal without `--yes` asks first.

Status: open.

## Found by

The independent test of the clients.

## How it showed

Without a terminal, `erase 16` with such a `dry-run` erased user 16 and exited with 0. `-dry-run` is refused.

## Cause

The parser recognizes only ASCII hyphens, and `_read_arguments` accepts an id that starts with another dash.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/cli/test_erase_input_checks.py::test_flag_with_a_typographic_dash_erases_no_user
