# `--count null` switches the count check off

`jq` prints `null`, and Python `None`, for a failed lookup.

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

A list with 3 of 5 requests was erased, with exit status 0. `--check-version null` checked nothing.

## Cause

Cyclopts converts both words to None for any optional flag that is no text or path.

## Fix

Every command refuses a value that would be converted to None.

## Cost

None.

## Tests

- `tests/cli/test_integers.py::test_null_does_not_stand_for_an_absent_flag`
