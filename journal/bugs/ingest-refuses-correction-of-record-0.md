# The correction of a record that is numbered 0 is refused

A source that numbers its records from 0 has a real id that is also the commonest placeholder.

Status: open.

## Found by

The independent, model-run test of the fixes of files and ids, in an export.

## How it showed

A request or a file with a correction of the record `0` gets an error that names `verbatim_ids`. Release 0.8.0 accepted it. Exports import again.

## Cause

[The check for placeholders](ingest-placeholder-record-id-supersedes.md) sees only the request, in which the two meanings of `0` look alike.

## Fix

None. Accepting `0` again was rejected, because that bug is worse: one correction removes all of a user's records with that placeholder, for good and without an error.
Counting the stored records with that id would tell the holder of `ingest_token` which records exist, and would miss those that arrive later.

## Cost

Such a correction needs `verbatim_ids`. From Kafka, it is dead-lettered.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_correction_of_a_record_that_is_numbered_0_is_accepted`
