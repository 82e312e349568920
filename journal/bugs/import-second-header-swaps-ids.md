# `import --rejects-file` reads a second table in the column order of the first

If a CSV file joins two tables with `user_id` and `record_id` in opposite orders, `import --rejects-file` rejects only the second header. The
rows below it are stored under their record ids, so erasures miss them. Import each table as a file of its own.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

On a running cluster, the import exited with 0, and the preview of a user of the second table matched no record. Without the flag,
nothing is imported, and the error advises the flag.

## Cause

The reader of delimited text does not look for a second header, which is only a row with an invalid label.

## Fix

A row without a valid label stops the import if it has two of the headings that are read, and moves one. The first attempt refused valid records
whose values equal headings, and missed a header that continues the last row.

## Cost

One regular expression for each row of a CSV or TSV file.

## Tests

- `tests/data/test_joined_files.py`
- `tests/cli/test_second_header_rows.py`
