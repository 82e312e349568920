# A file system that refuses only the direct read makes every file look damaged

Status: fixed.

## Found by

The independent, model-run test of the storage fixes. It was a regression of the direct reads in the scrubs, and never released.

## How it showed

With the archive on `unionfs-fuse`, ingest got 503. With `objects/` there, each scrub invalidated every intact copy.

## Cause

That file system accepts `O_DIRECT` in `open`, and fails each read with `EINVAL`. Only `open` had a fallback.

## Fix

After `EINVAL`, `read_from_device` evicts the file and reads it through the page cache, and the ledger's scrub assumes no damage. A probe in `open_direct` was rejected,
because it would double the reads of small files everywhere.

## Cost

On such a file system the ledger's scrub finds only the damage that SQLite reads.

## Tests

- `tests/services/store/test_scrubber.py::test_file_is_read_where_only_the_direct_read_is_refused`
