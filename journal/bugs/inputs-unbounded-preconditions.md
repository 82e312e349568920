# A very large `revision` gave 500, and a correction check refused `verbatim_ids`

A `revision` or `generation` of 2^64 got 500. `POST /v1/correction-checks` answered 400 to a documented field.

Status: fixed.

## Found by

The second independent test of clients and connectors.

## How it showed

In requests by hand.

## Cause

The queries' integers had no bound, and the call to the leader could not encode them. The check's body lacked the field.

## Fix

Both queries use one bounded type. The body takes the field.

## Cost

None.

## Tests

- tests/system/test_erasure_scope.py::test_precondition_above_64_bits_is_refused
- tests/system/test_erasure_scope.py::test_correction_check_takes_verbatim_ids
