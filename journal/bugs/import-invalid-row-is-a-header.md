# An invalid record can be taken for a second header

A CSV row with an invalid label and two values that equal headings, such as `user` and `text`, stops the import even with `--rejects-file` (RE15).
Correct that row, or rename one of the columns.

Status: fixed. The last section has the outcome; the others describe the earlier releases.

## Found by

The independent test of the input fixes.

## How it showed

Release 0.6.0 imported the valid rows of the same file.

## Cause

[The check for joined files](import-second-header-swaps-ids.md) takes the row for a header.

## Fix

None. The row is also a valid header of a table with other columns, and a stricter check missed such headers. The check stays, because records
under a wrong user id are worse than a refusal.

## Cost

None.

## Tests

- `tests/data/test_joined_files.py`

## Outcome

Values in ignored columns no longer count, and a row that is evidently a record, or is the last, is only an invalid row. A row of nothing but words between valid rows cannot be told from a header, and `--single-table` declares it a record. [The decision](../decisions/declared-schema.md#a-second-header) has the argument.
