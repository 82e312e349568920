# The SDK retries `damaged_id`, and can then report success

The SDK repeats an erasure that got `damaged_id` for `timeout_seconds`. If a repeat skips the search, `erase` returns without the error.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

With records under `7.0`, `erase(["7"])` raised only after 30 s. While another client erased lists of 10,000 ids, it returned normally.

## Cause

`client/session.py` retries every 409 whose error type is not exempt, and `DamagedIdError` is not.

## Fix

The SDK raises `DamagedIdError` at once, as it does other conflicts.

## Cost

None.

## Tests

- tests/client/test_damaged_id_replies.py::test_damaged_id_is_not_retried
