# Most integer flags round a fraction

A flag such as `generate --seed 2.6` is read as 3.

Status: open.

## Found by

The fix of `confirm-retention` and `--check-version`, which covers only those two.

## How it showed

Only in the test below.

## Cause

The argument parser rounds a decimal for an integer parameter.

## Fix

None yet.

## Cost

None yet.

## Tests

tests/cli/test_integers.py::test_fractional_seed_is_refused is expected to fail.
