# A phone number that has lost its `+` is another user

After an import of `+15035550143` and of `15035550143`, `erase +15035550143` and `check-ids` both exited with 0, and the second record stayed.

Status: fixed.

## Found by

A test with the ordinary exports of spreadsheets.

## Cause

Both are valid ids under `auto`.

## Fix

The type `phone` refuses the second. Under `auto`, [each is the other's damaged spelling](../decisions/damaged-id-scan.md): the erasure and `check-ids` report it.

## Cost

One metadata read in the erasure of a number with 7 to 15 digits.

## Tests

- `tests/system/test_signed_ids.py`
- `tests/services/test_damaged_id_check.py`
