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
ids must have 28 rounded bits in all, and a double's last bit must vary.

The rule for JSON numbers was rejected: it would refuse Snowflake ids with sequence number 0, and milliseconds as nanoseconds, which are exact.

## Cost

Reading 2 million rows with two ids of 19 digits took 1.2 to 1.4 s of CPU as CSV, both before and after, and 0.7 to 0.9 s as Parquet. Of simulated lists with 19 digits, 98% are detected at 8 ids from pandas, and 96% at 40 from JavaScript, whose zeros resemble a clock's.
Exact ids whose bits below a double's precision are all 0, and vary just above it, cannot be told from rounded ones, and need `verbatim_ids`.
The records that are already stored keep their ids, which `check-ids` lists for a shard whose long ids are all rounded.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- Exact Snowflake ids (11 of 20,000 requests of four) and all Sonyflake ids of a machine `.128` were refused, also in erasures, which a consumer of 0.8.0 dead-lettered. Every id had counted as evidence.
  Now equal low bits count once, 12 zero bits never, decimal zeros are subtracted, and the last bit of the mantissa must vary. In simulations, 0 of 200,000 lists of Snowflake ids match, and as few of times with a 100 ns clock.
- The reason's text changed, so the consumer did not resend alone the messages that a gateway of 0.8.0 refused together. It now compares the prefix that both releases share.

## Tests

- `tests/files/readers/test_damaged_id_columns.py::test_column_that_was_rounded_to_doubles_is_refused`
- `tests/files/readers/test_damaged_id_columns.py::test_doubles_are_found_across_the_files_of_an_input`
- `tests/files/readers/test_damaged_id_columns.py::test_exact_ids_of_another_request_do_not_hide_doubles`
- `tests/cli/test_record_files_as_lists.py::test_list_that_was_rounded_to_doubles_is_refused`
- `tests/files/readers/test_damaged_id_columns.py::test_exact_ids_are_accepted`
- `tests/consumer/test_delivery.py::test_records_that_look_rounded_only_together_are_stored`
