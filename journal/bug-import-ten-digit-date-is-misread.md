# A compact date of ten digits is read as a Unix time

If a file's dates cover fewer than five days, `import` reads `1501081842` as the Unix time of 26 July 2017, even if it means 8 January 2015, 18:42. Give `--date-format`.

Status: open.

## Found by

The fix for [numeric dates](bug-ingest-misreads-numeric-dates.md).

## How it showed

The record is accepted with the wrong date, which also moves its expiry.

## Cause

The text is valid under both readings, and Unix times need no flag.

## Fix

A block of rows is refused if all its ten-digit numbers are valid compact dates, and they cover five days. A Unix time is such a date with a
probability of 0.5%, so five unrelated ones are with 3 in 10^12. A count of values would not do, because 60 consecutive seconds can all be valid.

No fix is possible for fewer days. The file is then byte for byte one of Unix times, which the manual accepts without a flag, and refusing every
such value would refuse one Unix time in 200. Compact dates from 2018 on lie in the future as Unix times, and are refused for that.

## Cost

Unix times at an interval of exactly 10,000 s can be refused. They must then be converted to ISO dates.

## Tests

- tests/data/test_compact_dates.py
- tests/data/test_undetectable_inputs.py::test_compact_date_of_ten_digits_is_read_correctly_or_refused (expected to fail)
