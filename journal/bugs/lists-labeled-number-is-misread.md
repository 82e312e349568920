# `erase --file` misread a number with an unknown label

Below a list of numeric ids, a row such as `Requests this year,500` erased user 500 if 500 was not the list's count. Above the header, `Urgent: 28` was skipped as a title.

Status: fixed.

## Found by

Lists written by hand after the fixes for [other users](lists-other-users-are-erased.md) and [skipped users](lists-listed-users-are-skipped.md).

## How it showed

`erase` exited with 0 for both lists, against an in-memory set of users.

## Cause

A line above the header was a title, and a row below it a request, unless a pattern said otherwise. Each pattern missed the next sample.

## Fix

Both defaults are reversed.

- Every field and word above the header is looked up (`data/skipped_lines.py`), and a known user who is not listed stops the command. Only numbers that are
  explained as a date, a citation, a page or the list's count are exempt, because with sequential ids each of them is a user. A gap in that list causes a refusal.
- The first row and the last five must have the name, address, ticket or date that the other rows have. A label in its place stops the command, whatever the
  number and the language.

Looking up every number was rejected: it refuses `Requests of March 2026` on any cluster with sequential ids.

## Cost

A title is refused if one of its words, or an unexplained number, is a stored user: `Woche 12` above numeric ids. So is a last request such as
`phone,500` below ticket numbers, unless another column shows that it is a request.
[Some lines](lists-line-has-the-form-of-another-kind.md) are still misread.

## Tests

- tests/cli/test_erasure_lists.py::test_labeled_number_among_the_requests_is_refused
- tests/cli/test_erasure_lists.py::test_stored_user_anywhere_above_the_header_is_refused
- tests/cli/test_erasure_lists.py::test_request_with_an_unusual_cell_is_erased
