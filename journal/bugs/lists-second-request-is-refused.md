# `erase --file` refused the second of two requests as a total

A list of two numeric ids was refused if they differed in length and the second row left a cell empty.

Status: fixed.

## Found by

A generator of ordinary lists, during the fix for [subtotals](lists-summed-subtotal-is-erased.md).

## How it showed

`erase` exited with 1 for `3356887,by phone` above `36913811,`.

## Cause

An empty cell and a unique length are two signs of a total, but one other id says little about the usual length.

## Fix

Beside a single other id, the length is a sign only for a number that can count the lines.

## Cost

None.

## Tests

tests/cli/test_erasure_lists.py::test_second_request_may_have_a_longer_id_and_no_note
