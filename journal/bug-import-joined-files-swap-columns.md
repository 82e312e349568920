# Joined record files with two column orders are misread

With `--rejects-file`, `import` rejects only the second header of two joined CSV files, and reads the later rows in the order of the first (RE15).

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

`user_id` and `record_id` were swapped in the second file. Its records were stored under their record ids, so an erasure of the user matched none.

## Cause

The second header counted as one row with an invalid label.

## Fix

A row that has the id's heading and two others, and moves a column that is read, stops the import.

## Cost

One regular expression for each row of a CSV or TSV file.

## Tests

- `tests/data/test_joined_files.py`
