# The memory of `import` grew with the number of files that have Unix times

If `created_at` was in Unix seconds, `import` kept about 170 kB for each year that the dates of each file span. A directory of 2,000 parts that each
span eight years needed about 3 GB instead of levelling off.

Status: fixed.

## Found by

The independent test of lists, imports and the SDK.

## How it showed

`import --dry-run` of 400 Parquet files, each with 20,000 Unix times of eight years, peaked at 817 MB. With a timestamp column it peaked at
273 MB, and 0.5.0 at 270 MB.

## Cause

`InputChecks` kept the `CompactDates` of every file until the command ended. Each has a set with one string for every 10,000 s that has a value.

## Fix

A file's evidence is merged into that of the whole input after its last block, and is then released.

## Cost

None.

## Tests

- tests/data/test_input_check_memory.py::test_memory_does_not_grow_with_the_file_count
