# Repeated values exhaust the memory of `import` and of a gateway

A 5 MB Parquet file with a dictionary took 4.9 GB in `import`. 24 Arrow bodies of 144 kB exhausted a gateway, which then called valid bodies invalid.

Status: fixed.

## Found by

The independent tests of the connectors, and of suspected bugs.

## How it showed

Under a limit of 4 GiB, 10 of the 24 requests got 400 and 2 got 500.

## Cause

Parquet blocks and the gateway's reservations were sized by encoded bytes, in which a repeated text takes a few bits. Arrow's failed allocation is a
subclass of the exception that stood for an invalid stream.

## Fix

The gateway already computed a body's decoded size for its limit. It now reserves that size before it expands anything, if it is over 64 KiB and over
twice the body. A failed allocation in the decoder gets 429.

The Parquet reader bounds a row's expansion: by the longest entry of each dictionary page, by the text limit for prefix encoding, and by the number of
values for vectors. It reads batches that cannot expand by more than 32 MiB, and joins them into blocks by their real size. Reading every column as a
dictionary was rejected without a trial, because it hashes each value of a plain column.

## Cost

Each dictionary page is read twice, and a row group that might expand is not decoded in parallel. On 4 cores, reading 3 million synthetic records in
row groups of 100,000 with dictionaries went from 0.57 s to 1.37 s. With Arrow's default row groups, and for the file of `generate`, it stayed at about 0.5 s.
Columns without either encoding are still sized by their row group's average, so a run of unusually long texts makes larger blocks.

## Tests

tests/data/test_parquet_blocks.py::test_repeated_texts_are_read_in_bounded_blocks and
tests/services/test_gateway_ingest_budget.py::test_arrow_body_reserves_its_decoded_size
