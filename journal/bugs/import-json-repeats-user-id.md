# A row of a JSON file that repeats `user_id` is stored under its last value

For `{"user_id": "ann", ..., "user_id": "bob"}`, `import` stored the text under `bob`, so an erasure of `ann` missed it. A repeated `label` or `text` lost a value in the same way.

Status: fixed.

## Found by

An independent test of the inputs.

## Cause

Arrow's parser refuses such a block, and the msgspec parser that takes over keeps the last value of a key.

## Fix

A row is rejected if it repeats a key that is read. Ignored and nested keys may repeat. The rejects file has the line as it was written.

## Cost

One regular expression for each line of the slower parser. Only a line with more `":` than keys is parsed again.

## Tests

- `tests/data/records/test_repeated_keys.py`
