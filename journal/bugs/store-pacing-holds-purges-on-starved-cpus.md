# One node that is short of CPU time holds back every purge for minutes

Status: fixed.

## Found by

[The independent, model-run test of faults at scale](../decisions/scale-check-0.9.0.md), which has the figures.

## How it showed

A node's host took 39 to 64% of its CPU time. After faults, waves were purged in up to 285 s, while the other 44 nodes had finished within 60 s. No limit was broken.
The store's I/O scheduler paced that node to about 7 MB/s, most of which ingest used.

## Cause

Late probes alone [cannot lower the rate for long](stores-rate-decay.md): its floor follows only the windows in which the disk delivers less than the rate.
But a step that wakes late loses its share of the rate, so on a starved CPU nearly every window delivered less. Each counted as a saturated disk, and the floor followed the rate down.
With under half of the CPU time, the rate also counted as untested, and so did not grow again.

## Fix

A window omits the time in which a step is overdue: the rate allows it, and its thread has not run. The time of the steps themselves still counts, so a slow disk is measured as before.

Rejected, without a trial:

- Subtracting the probing thread's wait for a CPU. A guest's kernel does not count its host's steal time as such a wait.
- Pacing only while the device is busy. The path of a data directory does not always name a device with statistics.
- Letting the steps catch up after a late wake-up. That burst would congest a volume with a limit.

`experiments/io_pacing_stalls.py` runs the real scheduler for 120 s on a modeled volume, and suspends its process at random with SIGSTOP. The figures are of the last 40 s.

| Suspended; mean stop | Limit, MB/s | Delay of a sync, ms | Runs | MB/s before | MB/s after | A probe's wait, p90 in ms: before; after; unpaced |
|---|---|---|---|---|---|---|
| 60%; 200 ms | 125 | 0-100 | 4 | **3.4-4.0** | **20-42** | 0; 0; 234 |
| 40%; 100 ms | 125 | 0-30 | 4 | 5.5-26 | 48-71 | 0; 0; 258 |
| 60%; 10 ms | 125 | 0-100 | 1 | 9.8 | 59 | 0; 0 |
| 60%; 30 ms | 125 | 0-100 | 1 | 67 | 98 | 0; 133 |
| 50%; 30 ms | 20 | 0 | 3 | 14-16 | 15-16 | 0; 0; 1,704 |
| 60%; 100 ms | 5 | 0 | 4 | 2.8-3.8 | 3.7-4.2 | 0-29; 28-132; 6,896 |
| Never | 125 | 0-30 | 3 | 66-71 | 68-71 | 0; 0; 263 |
| Never | 125 | 0 | 1 | 114 | 114 | 0; 0 |
| Never | 5 | 0 | 1 | 4.3 | 4.2 | 0; 0 |

A real cluster of three nodes on a fast disk did not show the bug. With one store suspended as in the first row, and 2 MB/s of ingest, five small waves were purged in 4 to 8 s both before and after.

## Cost

A node with both a starved CPU and a saturated disk now runs closer to the disk's limit, so a tenth of its small writes can wait 0.13 s. The fix was not run on a starved virtual machine.

## Tests

`tests/services/store/test_io_scheduler.py::test_only_a_slow_disk_lowers_the_throughput_of_a_window`
