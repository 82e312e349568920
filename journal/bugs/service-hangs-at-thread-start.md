# A service hangs if a new thread dies for lack of memory

Status: open.

## Found by

The independent, model-run check of recorded histories, in its test of [a gateway's `MemoryError`](gateway-exits-on-library-exception.md).

## How it showed

A gateway's `RLIMIT_AS` was set to its current size for 2 s at a time. In two runs of six, it answered nothing for over a minute after the limit was lifted, and was not restarted. Nothing was lost, and the other gateways served.
A cgroup's limit kills the process instead, so it takes `ulimit -v` or strict overcommit.

## Cause

The event loop starts an executor's thread on demand. If that thread cannot allocate its first frame, CPython ends it before it has signaled its start, and `Thread.start` waits for that signal without a timeout.

## Attempt

A `sys.unraisablehook` that ends the process at a `MemoryError`. The hook runs on the dying thread, and fails for lack of the same frame.
Starting every executor's threads in advance was not tried: it costs dozens of threads in each process, and misses those of libraries.

The health now has `gateway_down` for a gateway that has stopped calling the leader.

## Tests

- `tests/services/test_failed_thread_start.py::test_service_ends_if_a_new_thread_dies_without_memory`, which is expected to fail
