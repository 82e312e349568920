# Bulk writes almost stop on a disk whose syncs vary

If a disk's sync latency varies by tens of milliseconds even when it is idle, its store slows bulk writes to about 1 MB/s within minutes. Imports and purges then take far longer.

Status: open.

## Found by

An analysis of a slow import and a slow purge, in unreleased work after 0.3.0.

## How it showed

With 0 to 34 ms added to each sync of the stores, the rate fell from 120 to 4 MB/s in 150 s, and a wave's purge did not end. That run was not repeated.

## Cause

The I/O scheduler compares each probe with the fastest one ever, and backs off in every window with late probes. Its floor halves every 30 s.

## Fix

None yet. That work replaced the whole rate controller with one that learns the usual latency. It kept 112 MB/s with this jitter, but raised the p99 of small writes from
about 35 to 115 ms on a disk that queues, and stayed slow with frequent stalls. It was not taken over without a new measurement on a quiet machine.

## Cost

None yet.

## Tests

tests/services/store/test_io_scheduler.py::test_probes_that_are_late_at_any_rate_do_not_stop_bulk_writes is expected to fail.
