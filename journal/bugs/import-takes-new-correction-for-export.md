# A new correction with a placeholder id passes as an export, and removes records

Status: fixed.

## Found by

The independent, model-run test of the late fixes to storage, inputs and plug-ins.

## How it showed

A handwritten JSONL file with one correction of the `record_id` `unknown` imported with status 0, and left 1 of the user's 5 records (P7). As a request, the row was refused.
One edited row of a CSV export had the same effect, and a date in January 1970 passed in both.

## Cause

[The exemption of exports](ingest-placeholder-record-id-supersedes.md) recognized a file by its form: one user and the usual fields. That says nothing about whether a correction is new.

## Fix

A user's export as CSV or JSON that has such a correction repeats `revision` in the column `stored_revision`. A file is exempt only if the two are equal in every row, so neither a handwritten row nor a raised revision is.
Other exports have no such column. This replaces the search for a placeholder with two revisions.

Comparing the spelling of the JSON with that of `export` was rejected, because `jq -c` writes the same bytes.

## Cost

A CSV or JSON export of 0.8.0 with such a correction has the same bytes as the harmful file, so that row is refused. It needs `--verbatim-ids`, or a real date.
Parquet exports [got the same column later](import-trusts-edited-parquet-export.md).

## Tests

- `tests/files/readers/test_skipped_rows.py::test_single_row_of_an_export_with_a_new_revision_is_checked`
- `tests/files/readers/test_skipped_rows.py::test_export_that_was_edited_to_correct_one_of_several_placeholders_is_refused`
