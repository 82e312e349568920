# After a burst of large gRPC messages, a predictor keeps refusing ordinary calls

Status: fixed. No release had it.

## Found by

The independent, model-run test of [the limit on reads](stalled-grpc-client-holds-all-reads.md).

## How it showed

100 clients sent 480 kB each over a link of 20 MB/s. Another sent messages of 15 MB for 15 s, and exited. Two thirds of the others' calls then got `RESOURCE_EXHAUSTED` for 40 to 55 s more, in five runs of five.

## Cause

The predictor refuses reads while its resident memory has grown. glibc kept the burst's freed memory, so refusing more reads freed nothing.

## Fix

While it refuses reads, the predictor calls `malloc_trim` once a second. In two runs, no call was refused from 5 s after the burst on.
`mallinfo2` would measure the bytes in use instead, and was not tried: the bound is one on resident memory.

## Cost

A trim held the event loop for 4 to 88 ms (four calls, on busy CPUs). There is none without an overload.

## Tests

- `tests/services/test_grpc_limits.py::test_freed_memory_stops_counting_as_growth`
