# An import onto slow disks stores nothing

On disks of 5 MB/s, every request of a large `expunge import` timed out.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

An import of 1.2 million records, or 40 s of writes, exited with 1 after 72 s, and had stored no record.

## Cause

Up to six requests of 64 MiB share the disks, so all of them outlasted the 30 s of an ingest attempt. Each retry had the same size.

## Fix

Requests start at 4 MiB at most. They grow after a reply within 2.7 s, and shrink after one that took over 8 s. A request that fails as
unavailable is sent again in parts of 512 KiB.

Longer attempts were rejected, because an open attempt delays purges. A program that calls `ingest_arrow` still chooses its own size.

## Cost

An import starts with smaller batches; the effect on its speed was not measured. If the cluster stops during an import, the command fails
about one timeout later.

## Tests

- tests/cli/test_import_request_sizes.py::test_import_onto_slow_disks_stores_every_record

It uses a simulated clock, and failed without the fix. The original script, with real processes, now imports all records in 42 s.
