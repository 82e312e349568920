# The SDK stores an infinite weight as 1

A `weight` of infinity or NaN was accepted, and the record was trained with the weight 1.

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

`ingest` accepted all three values, while it refused 1e30.

## Cause

JSON encoding writes them as null, which the gateway reads as an absent field. The same held for an infinite `revision`, `created_at` or named label.

## Fix

A record whose encoding has a null is inspected. Infinity is refused in every field, and NaN in `weight`. Elsewhere NaN remains pandas's missing value.

## Cost

One search for `null` in each encoded record, and 0.5 microseconds for one that has it. A program that sent NaN for a missing weight must send None.

## Tests

- `tests/client/test_scalars.py::test_number_without_a_json_form_does_not_become_an_absent_field`
