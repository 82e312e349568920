# A record in a request that repeats `user_id` is stored under its last value

`POST /v1/records` accepted a record with two values of `user_id`, or a body with two lists of `records`, and kept the last.

Status: fixed.

## Found by

An independent test of the inputs.

## Cause

[Other bodies refuse a repeated key](erasure-body-repeats-a-key.md), but records have their own decoder.

## Fix

That decoder calls the same check, and names the record and the field.

## Cost

The body is parsed twice. Decoding 10,000 records took 27.7, 29.7 and 25.9 ms of CPU without the check, and 46.2, 38.7 and 39.0 ms with it, alternately. Arrow bodies are unaffected.

## Tests

- `tests/data/records/test_repeated_keys.py`
