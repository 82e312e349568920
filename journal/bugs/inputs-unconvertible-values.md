# Fractions are rounded, and extreme values raise internal errors

`confirm-retention 36.5` meant 36, and `--check-version 42.6` meant 43. A version of 5,000 digits gave a 500, and some configuration values a traceback.

Status: fixed.

## Found by

The independent test of the clients. Fuzzing found the configuration values.

## How it showed

The 500 had a plain-text body. `~no-such-user/archive` raised `RuntimeError`, and `http://[::1:2379` raised `ValueError`.

## Cause

Cyclopts rounds a decimal to an `int`. `int`, `tomllib`, `expanduser` and `urlsplit` raise errors that no caller expected.

## Fix

Those two arguments take only integers. An integer in a gateway's path has at most 100 digits, so a longer one gets 404. The configuration errors name
the file or the key.

## Cost

Counts and ports, such as `up --nodes`, are still parsed by Cyclopts.

## Tests

- tests/cli/test_integers.py::test_fraction_is_refused
- tests/system/test_gateway_routes.py::test_path_integer_of_5000_digits_is_not_found
- tests/cluster/test_unconvertible_settings.py::test_value_that_a_library_cannot_convert_is_refused
