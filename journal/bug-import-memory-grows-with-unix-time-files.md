# The memory of `import` grows with the number of files that have Unix times

If `created_at` is in Unix seconds, `import` keeps about 170 kB for each year that the dates of each file span. A directory of 2,000 parts that each
span eight years needs about 3 GB instead of levelling off. Import fewer files at a time, or write the dates as timestamps.

Status: open.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`import --dry-run` of 400 Parquet files, each with 20,000 Unix times of eight years, peaked at 817 MB. With a timestamp column it peaked at
273 MB, and 0.5.0 at 270 MB.

## Cause

`InputChecks` keeps the `CompactDates` of every file until the command ends. Each has a set with one string for every 10,000 s that has a value.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/data/test_input_check_memory.py::test_memory_does_not_grow_with_the_file_count
