# Arrow ingest drops later streams and unknown columns

A body with several Arrow streams, or with columns such as `recordId` and `createdAt`, got 200. Only the first stream was stored, without those columns.

Status: fixed.

## Found by

The independent test of the connectors.

## How it showed

Three streams in one buffer stored 2 of 6 records. With `recordId`, `createdAt` and `Revision`, an erased, a superseded and an expired record all stayed.

## Cause

Arrow's reader stops at the first end-of-stream marker, and nothing compared its position with the size of the body. The decoder selected the known
columns by their exact names, and never looked at the others. A pandas range index, which exists only in the schema's metadata, was lost in the same way.

## Fix

The gateway answers 400 to data after the stream, to an unknown column and to a named range index, as it does to an unknown field in JSON. It still
accepts zero padding, and the unnamed index that pandas adds to a filtered frame. The Parquet reader, which refused a range index of ids, now also
refuses one of revisions or dates.

Rejected: matching the names as `import` does. That would read `recordId`, and still drop `message_id`, `timestamp` and `deleted_at`. Reading every
stream was rejected too, because each has its own schema and its own `verbatim_ids`.

## Cost

A program that sends additional columns must remove them. One test sent such a column, and no longer does.

## Tests

tests/data/test_arrow_bodies.py::test_data_after_the_end_of_the_stream_is_refused,
tests/data/test_arrow_bodies.py::test_unknown_column_is_refused_by_name and
tests/data/test_arrow_bodies.py::test_pandas_index_is_accepted_unless_it_is_a_field_without_a_column
