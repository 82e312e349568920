# `score` writes ids such as `=1+1` unescaped into CSV

A spreadsheet would run a user's id as a formula.

Status: fixed.

## Found by

An independent, model-run test of files, which saw it once.

## How it showed

The output had the id as the input spelled it.

## Cause

Only the files of `export`, `erase` and `receipt` were escaped.

## Fix

In CSV and TSV, an id that can call a function gets an apostrophe. The escape of exports was rejected, because it also changes phone numbers and long numbers, by which programs join scores.

## Cost

Such an id differs between input and output. Parquet and JSON Lines keep it.

## Tests

- `tests/cli/test_score_tables.py::test_only_delimited_output_escapes_ids_that_are_formulas`
