# Under retention, an import that passed its validation stops partway

One date of 1970, or an undated correction, passed `--dry-run` and then failed the import. An export with such a correction did not load into a new cluster.

Status: fixed.

## Found by

The independent tests of the connectors, and of suspected bugs.

## How it showed

An import stored 14,866 of 20,000 rows, and named neither the file nor the line. `--rejects-file` did not help. An export of 101 records stored none.

## Cause

Both rules were only in the gateway, and `import` knew neither whether the cluster has retention nor which records it stores. A gateway also cannot tell
an exported, undated correction from that of an expired record, and does not see an original that is in another request of the same import.

## Fix

The first pass asks `POST /v1/correction-checks`, which runs the gateway's own lookup and stores nothing. It searches the files for the originals that the
cluster lacks, and gives their dates to the corrections. The remaining corrections and the unset dates are ordinary invalid rows. Using the status and
`export --user-id` instead of a new route was rejected, because `ingest_token` may call neither.

The first version asked the cluster again while it listed the invalid rows, and then silently left out the corrections whose originals were in the files.
The new test caught that. `import` now also fails unless the gateways have counted every valid record.

A Parquet export says in its schema metadata that its undated corrections have no date, and `import` passes that on. A stored original still gives the
correction its date. A marker column would have covered the text formats too, but would change the columns of every export.

## Cost

One route and one flag. A text export, or a Parquet export of an earlier release, needs `--keep-undated` if it has such a correction; the first pass says so.
Under retention, each undated correction is looked up twice. If the cluster lacks an original, `import` reads its files up to five times instead of twice,
and holds the ids of those corrections in memory. A stored original that expires between the two passes still stops the import.

## Tests

tests/system/test_record_histories.py::test_import_finds_the_rows_that_retention_refuses_before_it_sends_any and
tests/system/test_record_histories.py::test_correction_without_a_date_keeps_the_date_of_its_record_under_retention
