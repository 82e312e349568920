# A typographic dash before a space is read as a user id

`erase 21 — dry-run` erases user 21.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The command took the dash and `dry-run` for two more users.

## Cause

The check for a typographic dash required a letter after it.

## Fix

An argument that consists of such dashes is refused too.

## Cost

None.

## Tests

- `tests/cli/test_erase_typographic_dashes.py`
