# A compact date of ten digits is read as a Unix time

Without `--date-format`, `import` reads `1501081842` as 26 July 2017, even if it means 8 January 2015, 18:42.

Status: open.

## Found by

The fix for [numeric dates](bug-ingest-misreads-numeric-dates.md).

## How it showed

The record is accepted with the wrong date, which also moves its expiry.

## Cause

The text is valid under both readings, and Unix times need no flag.

## Fix

Refusing it was rejected, because many real Unix times are also valid compact dates. A test of the whole column was not built; it could not decide a
small file. Give `--date-format %y%m%d%H%M`.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_undetectable_inputs.py::test_compact_date_of_ten_digits_is_read_correctly_or_refused
