# `erase --file` erased the numbers of subtotals, and misread two kinds of joined files

Repeated rows such as `Subtotal,2`, or `DE Total,5718` in the middle of a list, erased those users. A second header with the heading `#` was not recognized, nor was a line such as `3907user_id` from `cat`.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`erase` exited with 0, and erased other users or left listed ones.

## Cause

A label that occurred twice was taken for a value of its column, and few positions were checked. Every cell of a header needed a letter.

## Fix

Every row is checked. It is refused if its label ends with `Total` or `Subtotal`, or if two rows with one label in any language each count the rows
since the previous one. `#` can be a heading, and an id must not end with the heading `user_id` of a one-column file.

## Cost

A request with the note `Total` is refused if its column has over four distinct values.

## Tests

tests/cli/test_erasure_lists.py::test_subtotal_or_header_among_the_requests_is_refused
