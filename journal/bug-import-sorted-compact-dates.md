# `import` misreads ten-digit dates in a large sorted file

`import` reads `1501081842` as a Unix time in every block whose dates cover fewer than five days, as in a large file that is sorted by time. Give `--date-format`.

Status: open.

## Found by

The independent test of the clients.

## How it showed

300,000 rows of ten days in January 2015 were stored with dates of July 2017. The shuffled file was refused.

## Cause

`_find_compact_dates` counts the days of one block, not those of the file.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_whole_input_checks.py::test_compact_dates_in_several_blocks_are_not_misread
