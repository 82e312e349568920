# A correction with a placeholder id, or dated January 1970, removes records

Records without an id often carry `0`, `-` or `unknown`. Unix seconds that are read as milliseconds lie in January 1970.

Status: fixed.

## Found by

The independent, model-run test of files and ids.

## How it showed

One correction superseded 5 of 5 records of its user, whose later ones were counted as imported and never stored. Under retention, a correction of 1970-01-21 expired, and removed its original.

## Cause

Only words such as `null` were refused as a correction's id, and only dates before 1970-01-02.

## Fix

An ingest refuses a correction whose id is zeros, punctuation, `-1` or a word such as `unknown`, or whose date is before 1970-02-01.

Looking for several stored records with that id was rejected: ingest would read segments, and tell the holder of `ingest_token` which records exist.

## Cost

Correcting a record whose id really is `0` needs `verbatim_ids`. Another placeholder, such as `999`, cannot be told from an id. Superseded records do not return, and their
marker still stops lower revisions with that id: send such records without an id.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- One user's export was refused if the record `0` had a correction. An export is now exempt from both checks, unless an edit of its text gave a placeholder two revisions.
  JSON has no marker, so a JSON file with one user and exactly the fields of an export was exempt too, [which lost records](import-takes-new-correction-for-export.md). Other inputs are [still refused](ingest-refuses-correction-of-record-0.md).

## Tests

- `tests/files/readers/test_skipped_rows.py::test_correction_with_a_placeholder_id_is_refused`
- `tests/files/readers/test_skipped_rows.py::test_correction_with_seconds_read_as_milliseconds_is_refused`
- `tests/files/readers/test_skipped_rows.py::test_export_of_records_that_an_earlier_release_stored_is_imported`
- `tests/files/readers/test_skipped_rows.py::test_export_that_was_edited_to_correct_one_of_several_placeholders_is_refused`
