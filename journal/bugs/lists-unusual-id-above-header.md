# `erase --file` took an unusual id above the header for a title

`Urgent,28` was skipped above ids with at least three more digits. So was `Ann` above ids such as `GusBerg`, if Ann had no records yet.

Status: fixed.

## Found by

Review of the fix for [refused lists](lists-ordinary-lists-are-refused.md), which caused it.

## How it showed

`erase` exited with 0 against an in-memory set of users.

## Cause

Short numbers and capitalized words were exempt, so that the titles `Year,2026` and `Erasures` passed.

## Fix

[Every word above the header is looked up](lists-labeled-number-is-misread.md), whatever its length. A capitalized word in the id column is a
request if some id is a word with an initial capital, unless it is a month, `Erasures`, `Deletions` or `Requests`.

## Cost

Another title of one word is refused above such ids.

## Tests

- tests/cli/test_erasure_lists.py::test_unusual_id_above_the_header_is_refused
- tests/cli/test_erasure_lists.py::test_stored_user_anywhere_above_the_header_is_refused
