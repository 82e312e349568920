# `erase` took a flag with a typographic dash for a user id

`erase 16 —dry-run`, pasted from a word processor, really erased user 16. `–record-id m1` erased the whole user, and the user `m1`.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Without a terminal, or with `--yes`, the command exited with 0 and the records were gone.

## Cause

The parser recognizes a flag only by ASCII hyphens, and every other argument is an id.

## Fix

An argument that starts with a typographic dash and a letter is refused, with `--verbatim-ids` too.

## Cost

A real id of that form must be listed in a `--file`.

## Tests

- tests/cli/test_erase_typographic_dashes.py
- tests/cli/test_erase_input_checks.py::test_flag_with_a_typographic_dash_erases_no_user
