# `import` misread ten-digit dates in a large sorted file

`import` read `1501081842` as a Unix time in every block whose dates cover fewer than five days, as in a large file that is sorted by time, or in daily files.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

300,000 rows of ten days in January 2015 were stored with dates of July 2017. The shuffled file was refused.

## Cause

`_find_compact_dates` counted the days of one block, not those of the file.

## Fix

`data/readers/input_checks.py` collects the days of each file and of all files of the command, and decides for both. Requiring every value to be a date would let one
typo disable the check for a whole file, so three valid days outweigh one with an invalid value.

## Cost

The refusal is one of the file, so `--rejects-file` no longer imports its other rows.

## Tests

- tests/data/test_whole_input_checks.py::test_compact_dates_in_several_blocks_are_not_misread
- tests/data/test_whole_input_checks.py::test_fault_that_only_all_rows_show_is_refused
- tests/cli/test_import_records.py::test_checks_of_a_column_cover_all_files
