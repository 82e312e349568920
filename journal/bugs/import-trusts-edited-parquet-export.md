# An edited Parquet export with a placeholder id removes records

Status: fixed.

## Found by

The independent, model-run test of the fixes to Kafka, exports and plug-ins.

## How it showed

One revision of a user's Parquet export was raised with pyarrow. `import` exited with 0, and left 1 of the 5 records with the id `unknown` (P7). 0.8.0 has the bug too.

## Cause

The file's metadata alone exempted its corrections from the checks of ids and dates, and pyarrow keeps the metadata.

## Fix

Every format now has [the rule of the text formats](import-takes-new-correction-for-export.md): an export with such a correction has the column `stored_revision`, and is exempt only while that equals `revision`.
The new test showed that the mark for undated corrections, which every whole export has, also turned off the check of dates in January 1970. In a file, it now exempts only missing dates.

## Cost

A whole export starts again when it meets the first such correction, because a Parquet file cannot gain a column. That can double its time.
A Parquet export of 0.8.0 with such a correction cannot be told from an edited one, so that row is refused. It needs `--verbatim-ids`, or a real date.

## Tests

- `tests/cli/test_export.py::test_new_revision_in_a_parquet_export_is_checked`
