# A column of ids that were rounded to doubles is stored

pandas converts a column with one empty cell to doubles. Only JSON numbers were checked for that.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

994 of 1,000 records of a CSV or Parquet file stayed after their users' erasure was `purged`, and `check-ids` exited with 0.

## Cause

The check of a column knew only a spreadsheet's zeros after digit 15.

## Fix

`find_rounded_ids`, which files, requests and `check-ids` share, and the check of lists also refuse a column whose integers from 2^53 on are all spelled like doubles. The distinct
ids must have 28 rounded bits in all, and one must use a double's last bit.

The rule for JSON numbers was rejected: it would refuse Snowflake ids with sequence number 0, and milliseconds as nanoseconds, which are exact.

## Cost

Reading 2 million rows with two ids of 19 digits took 1.2 to 1.4 s of CPU as CSV, both before and after, and 0.7 to 0.9 s as Parquet. Fewer than four such ids are not detected.
The records that are already stored keep their ids, which `check-ids` lists for a shard whose long ids are all rounded.

## Tests

- `tests/files/readers/test_damaged_id_columns.py::test_column_that_was_rounded_to_doubles_is_refused`
- `tests/files/readers/test_damaged_id_columns.py::test_doubles_are_found_across_the_files_of_an_input`
- `tests/files/readers/test_damaged_id_columns.py::test_exact_ids_of_another_request_do_not_hide_doubles`
- `tests/cli/test_record_files_as_lists.py::test_list_that_was_rounded_to_doubles_is_refused`
