# `import` refuses the export of records that ingest accepted

An export with the record id `None`, record ids that end in zeros, or one empty text of the user `Suma` was refused.

Status: fixed.

## Found by

The independent check of the fixes of lists and imports. The independent test of the clients found `Suma`.

## How it showed

`import` reported a damaged id or a total.

## Cause

Files get more checks than requests, and the check for rounded ids depends on which rows are validated together.

## Fix

An export skips the check for a total, the one for null words, and the one for rounded columns among record ids. It is recognized by its Parquet metadata, or by
having one user and exactly the record fields, with a revision in every row. Treating it as `--verbatim-ids` was rejected: that would carry damaged
user ids into a new cluster.

## Cost

Another file of one user with exactly those columns skips these checks too.

## Tests

- tests/data/test_export_round_trip.py::test_export_of_separately_ingested_records_imports
