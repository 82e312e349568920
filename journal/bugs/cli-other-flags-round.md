# Most integer flags rounded a fraction

A flag such as `generate --seed 2.6` was read as 3.

Status: fixed.

## Found by

The fix of `confirm-retention` and `--check-version`, which covered only those two.

## How it showed

Only in the test below.

## Cause

The argument parser rounds a decimal for an integer parameter.

## Fix

One hook of the parser checks every integer argument before its conversion, and replaces the converter of those two. That converter was not
reused, because it also refuses `plan --records 3e8`.

## Cost

A script that passes a fraction now gets a usage error.

## Tests

tests/cli/test_integers.py::test_fraction_is_refused_for_any_integer_flag
