# Bulk writes almost stopped on a disk whose syncs vary

If a disk's sync latency varied by tens of milliseconds even when it was idle, its store slowed bulk writes to about 1 MB/s within minutes. Imports and purges then took far longer.

Status: fixed.

## Found by

An analysis of a slow import and a slow purge, in unreleased work after 0.3.0.

## How it showed

With 0 to 34 ms added to each sync of the stores, the rate fell from 120 to 4 MB/s in 150 s, and a wave's purge did not end. That run was not repeated.

## Cause

The I/O scheduler compares each probe with the fastest one ever, and backs off in every window with late probes. Its floor halves every 30 s.

## Fix

The floor no longer decays below half of the capacity, which is the throughput of the last window in which the disk did not deliver the
requested rate. Late probes alone therefore cannot lower it. A stall measures a capacity near 0, so after 10 s of congestion at a rate that the
disk delivers, the capacity grows again.

The real scheduler was run for 300 s on a modeled disk: a token bucket, and a random delay on each write and probe. One run each, in MB/s over
the last 30 s:

| Limit, MB/s | Delay, ms | Writers | Before | After | Probe's p90 before; after, ms |
|---|---|---|---|---|---|
| 125 | 0-34 | 4 | 0.8 | 61 | 31; 31 |
| 125 | 0-34 | 1 | 0.8 | 12 | 31; 31 |
| 125, then 20 | 0-34 | 4 | 0.8 | 19 | 31; 54 |
| 125 | 0 | 4 | 107 | 111 | 1; 1 |
| 125, then 5 | 0 | 4 | 4.4 | 4.4 | 4; 4 |

An earlier attempt replaced the whole controller with one that learns the usual latency. It kept 112 MB/s with this jitter, but raised the p99 of
small writes from about 35 to 115 ms on a disk that queues, and stayed slow with frequent stalls.

## Cost

While another program congests the disk, the store keeps half of its throughput for as long as the disk delivers it. A disk with jitter whose limit
has fallen runs near that limit, which delays small writes (the third row). No real volume was measured.

## Tests

tests/services/store/test_io_scheduler.py::test_probes_that_are_late_at_any_rate_do_not_stop_bulk_writes
