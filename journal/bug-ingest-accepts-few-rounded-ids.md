# One or two rounded id strings in a request are accepted

A request with the id `"1234567890123450000"` is stored, so an erasure of the id before rounding misses it.

Status: open.

## Found by

The fix for [rounded ids](bug-ingest-stores-rounded-ids.md).

## How it showed

Validation accepts two such ids, and refuses three.

## Cause

One of 10,000 real ids of 19 digits also ends in four zeros.

## Fix

A lower threshold was rejected: it would refuse every request of those users.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_undetectable_inputs.py::test_request_with_two_rounded_id_strings_is_refused
