# A date of only digits is read as 1978 or 1799, and retention removes its record

`import` read `260105093000` as a Unix time in 1978, and JSON ingest read the string `1799011212345` as a day in 1799.

Status: fixed.

## Found by

The independent tests of the connectors, and of suspected losses.

## How it showed

Under retention, a correction that was dated `yyMMddHHmmss` expired at once, and removed the record that it corrected. The import exited with 0.

## Cause

The reader chose the unit of a Unix time by its number of digits, which admits dates from 1973 on. The manual says 2001. Requests used
`datetime.fromisoformat`, which takes any character between the date and the time, a digit or the sign of an offset included. It also read `13.05` as a
fraction of a second, and ignored `PM` after six digits of a fraction.

## Fix

Files and requests share one function that checks the form of a timestamp before `fromisoformat`. A Unix time before 2001 is an invalid row, whose
error names `--date-format`. Recognizing each compact date format was rejected: many real Unix times are also valid in one of them.

## Cost

Unix times from 1973 to 2000, which the manual did not promise, must be converted. A compact date that is also a Unix time since 2001, such as
`1501081842`, is still read as one. Dates that are already stored do not change.

## Tests

tests/data/test_misread_dates.py::test_ambiguous_date_is_refused and
tests/data/test_misread_dates.py::test_other_spelling_is_read_from_a_file_and_refused_in_a_request
