# After a power loss, a node trains nothing until it has rebuilt its tombstones

Status: fixed. The fix has not run on separate machines.

## Found by

[The independent, model-run test of faults at scale](../decisions/scale-check-0.9.0.md).

## How it showed

Each of four power losses damaged the oldest tombstone file of every node. With 5 million tombstones, the last trainers reported 15 s after the first acknowledgment. 0.8.0 has the same code.

## Cause

By reading: a large file's tables were flushed, and its footer was not.

## Fix

A file above 4 MiB is flushed with its footer. A smaller one is still rebuilt, which is quick.

## Tests

- `tests/storage/test_tombstone_file_durability.py`

## Cost

One more fsync for each large file.
