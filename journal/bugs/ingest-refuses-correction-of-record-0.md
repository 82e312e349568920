# The correction of a record that is numbered 0 is refused

A source that numbers its records from 0 has a real id that is also the commonest placeholder.

Status: open.

## Found by

The independent, model-run test of the fixes of files and ids, in an export.

## How it showed

A request or a file with a correction of the record `0` gets an error that names `verbatim_ids`. Release 0.8.0 accepted it. Exports import again.

## Cause

[The check for placeholders](ingest-placeholder-record-id-supersedes.md) sees only the request, in which the two meanings of `0` look alike.

## Attempt

Accepting `0` again is worse: one correction removes all of a user's records with that placeholder, for good and without an error.
[A prototype](../experiments/record_0.py) tries three narrower rules with real train jobs. A cell has the records that remain, of those that should.

| The correction is accepted if | A real id | Five placeholders before it | One before it, and four after |
|---|---|---|---|
| The request has one `0` | 2 of 2 | 2 of 6 | 2 of 6 |
| It also has the id `1` | 2 of 2 | 2 of 6 | 2 of 6 |
| At most one `0` is stored | 2 of 2 | Refused | 2 of 6 |

## Why it remains

At the time of the request, the first and the last column have the same request and the same stored records, so no rule can separate them. Nor can a later one: the original's content is purged, so its redelivery,
which must be dropped, looks like a new record with the placeholder, which must be kept. Only the sender knows, and `verbatim_ids` is that declaration. The third rule would also tell the holder of `ingest_token` which records exist.

## Cost

Such a correction needs `verbatim_ids`. From Kafka, it is dead-lettered.

## Tests

- `tests/files/readers/test_skipped_rows.py::test_correction_of_a_record_that_is_numbered_0_is_accepted`
