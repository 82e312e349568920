# An erasure request that repeats `user_ids` erases only the last list

A body with the key `user_ids` twice got 200, and the users of the first list stayed.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

In a request to a running cluster.

## Cause

msgspec keeps the last value of a repeated key, and has no option to refuse it.

## Fix

`decode_body` refuses a repeated key in any object, with the check that receipts already had. It decodes every JSON body of a gateway except records.

## Cost

Those bodies are parsed twice. Records and predictions are not, so their last value still counts, as in most JSON decoders.

## Tests

- `tests/services/test_repeated_body_keys.py`
