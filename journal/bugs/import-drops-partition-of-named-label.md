# A partition of a named label is dropped

A directory `spam=1` did not give its files that label.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

20 of 20 records were stored without `spam`, with exit status 0.

## Cause

Partitions matched only as `labels.spam`.

## Fix

Partitions and columns share one matching of names.

## Cost

None. Importing such a directory again adds records with the label beside the stored ones, unless they have a higher revision.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_partition_gives_a_named_label`
