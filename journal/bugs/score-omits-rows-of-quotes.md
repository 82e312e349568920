# `score` omits a CSV row whose text is only quotation marks

Such a row counted as blank.

Status: fixed.

## Found by

The independent, model-run test of clients and connectors.

## How it showed

Five rows gave three scores, with exit status 0.

## Cause

The scan of rows did not count a doubled quote as content.

## Fix

It does.

## Cost

None.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_text_of_only_quotes_is_a_row`
