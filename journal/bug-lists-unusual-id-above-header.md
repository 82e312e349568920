# `erase --file` can take an unusual id above the header for a title

`Urgent,28` is skipped above ids with at least three more digits. So is `Ann` above ids such as `GusBerg`, if Ann has no records yet.

Status: open.

## Found by

Review of the fix for [refused lists](bug-lists-ordinary-lists-are-refused.md), which causes it.

## How it showed

`erase` exits with 0 against an in-memory set of users. It prints which lines it read.

## Cause

The lines have the forms of the titles `Year,2026` and `Erasures`.

## Fix

None was found. The earlier check refused these lines and those titles alike, and a title must need no flag.

## Cost

None.

## Tests

tests/cli/test_erasure_lists.py::test_unusual_id_above_the_header_is_read_correctly_or_refused is expected to fail.
