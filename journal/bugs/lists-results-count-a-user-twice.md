# `erase --results` counts two spellings of one user twice

`ann@x.com` and `Ann@X.com` each had a row with all of the user's records.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

The column's sum exceeded the total, which was right.

## Cause

The command removes repeated ids by their text, because the erase token cannot read the id type.

## Fix

If the counts exceed the gateway's total, the command finds the id type under which they agree, and keeps each user's first spelling.

## Cost

Two spellings still have two rows if they match no record, or lie in different parts of a list of over 100,000 ids.

## Tests

- tests/cli/test_erasure_lists.py::test_two_spellings_of_one_user_have_one_result
