# The scrub of the objects reads the page cache

Status: fixed.

## Found by

The independent, model-run test of the data path.

## How it showed

One sector of a segment was damaged on each of three devices in turn. No copy was repaired, the health stayed `healthy`, and after a power loss all records were lost.

## Cause

The scrub read through the page cache, and itself kept the segments there. A store also confirmed a copy from the cache before another store dropped its own.

## Fix

Both now read with `O_DIRECT` too (`storage/disk/device_reads.py`), and repair writes a damaged copy again. Evicting the file instead was rejected: the cached
pages may be the last intact copy, and mapped pages cannot be evicted.

A lone scrub bypasses the I/O scheduler, which would take the throughput of its small reads for the disk's capacity. A confirmation counts for 60 s, so that
a request for 64 copies that times out on a slow disk succeeds when it is repeated.

## Cost

A store reads up to 8 MB/s from its disk while it scrubs. A drain or a rebalance reads each moved copy once more on each owner. On macOS the reads are still cached.

## Tests

- `tests/services/store/test_scrubber.py::test_copy_that_is_damaged_only_on_the_device_is_written_again`
- `tests/services/store/test_scrubber.py::test_copy_that_is_damaged_only_on_the_device_is_not_confirmed`
- `tests/services/store/test_scrubber.py::test_cached_file_is_read_from_the_device`
