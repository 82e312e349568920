# A compact date of ten digits is read as a Unix time

If the dates of all files fall on fewer than five days and in fewer than ten different hours, `import` reads `1501081842` as the Unix time of 26 July 2017, even if it means 8 January 2015, 18:42. Give `--date-format`.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The fix for [numeric dates](ingest-misreads-numeric-dates.md).

## How it showed

The record is accepted with the wrong date, which also moves its expiry.

## Cause

The text is valid under both readings, and Unix times need no flag.

## Fix

The input is refused if its ten-digit numbers are valid compact dates that cover five days, or ten different hours at a minute other than 00. A Unix time is such a date
with a probability of 0.5%, and one in the next 100 s with 60%. A count of values would not do, because 60 consecutive seconds can all be valid.

No fix is possible for less. The row `u1,hello,0,1501081842` is written both by `date +%s` on 26 July 2017 and by `date +%y%m%d%H%M` on 8 January 2015. The manual accepts
the first without a flag, and refusing every such value would refuse one Unix time in 200. Compact dates from 2018 on lie in the future as Unix times, and are refused for that.

## Cost

Unix times at an interval of exactly 10,000 s can be refused, and so can a few that all lie within 40 minutes. They must then be converted to ISO dates.

## Tests

- tests/data/test_compact_dates.py
- tests/data/test_undetectable_inputs.py::test_compact_date_of_ten_digits_is_read_correctly_or_refused (expected to fail)

## Outcome

The evidence over days and hours is deleted. One number that is both a Unix time and a date without separators, in the order year-month-day, day-month-year or
month-day-year, now stops the import until `--date-format` says which it is. `--date-format unix` is new. It is a fault of the whole file, because `--rejects-file` would otherwise drop
a few valid rows, or keep the misread ones.

Requiring the flag for every number of ten digits was the alternative. It is more predictable, but breaks every program with Unix seconds at the upgrade. Of 100,000 random seconds in each year,
3.9% are ambiguous in 2020, 1.6% in 2021, 1.4% in 2023, 4.0% in 2024, 5.5% in 2027 and 5.4% in 2030, and none in 2022, 2025, 2026, 2028 or 2029. So a recurring import without the flag can pass for years and
then be refused, which the manual says. Milliseconds and finer units are never ambiguous. See `tests/files/readers/test_compact_dates.py`.

That rule refused nearly every long file of Unix seconds, since one of a few hundred values has both readings. Such a file is not ambiguous: a column has one format, and
the other values are no dates. The flag is now needed only if at least a quarter of the file's numbers have both readings. A single value that is no compact date does not decide,
because it may be a typing error. Only a file that has an ambiguous value is read a second time.
