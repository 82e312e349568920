# One I/O scheduler for each node

## Problem

On a volume with 125 MiB/s and 3,000 IOPS, one wave with `subword` took 79 s, and etcd's fsync took up to 17 s. Trainers
appended 3.4 GB of checkpoints to the page cache in a few seconds, and the kernel then wrote them at once. The purge added
8 GB, of which the hedges of slow writes sent further copies. Three separate rules paced parts of this: synced packs for
builds, truncation of batches in steps, and threads chosen by the catalog.

A volume's limit is a token bucket. Once it is empty, every write waits for the refill, however small. So it is not enough to
write in small synced steps: the rate must stay below a limit that the node is not told.

## Options

| | Needs | Verdict |
|---|---|---|
| A configured bandwidth, as in CockroachDB | A setting that is wrong when the volume degrades | Not built |
| A pause in proportion to each step's duration | Nothing | Not built. A step below the limit takes 1 ms and the limit allows one every 8 ms, so the step's duration says nothing until the bucket is empty. |
| The latency of the steps themselves as the signal | Nothing | Not built. It varies with their size and kind, and is not what etcd sees. |
| **A 4 KiB synced probe as the signal, and CUBIC's curve for the rate** | 40 small writes a second while bulk I/O runs | Chosen |

CUBIC stays near the last congested rate for most of its cycle, so it meets the limit about once in five seconds. The rate
keeps half of the best recent throughput, because on a shared disk another program can cause congestion that no back-off ends.
Throughput is measured over the time in which a step was waiting or running. Over wall-clock time, a node with little to write
would take its own demand for the disk's limit.

Classes share the rate by weighted fair queuing. A write of records up to 256 KiB bypasses it.

## Measurements

`experiments/io_pacing.py` on a virtual machine with 8 cores and ext4: eight threads write files of 1 MiB in two classes, and another
process times a 4 KiB `fdatasync` every 20 ms. One run each. "Unpaced" already syncs every file.

| Limit | | MiB/s: purge + background | `fdatasync` p50; p90; p99; longest, ms |
|---|---|---|---|
| 125 MiB/s, 3,000 IOPS; 20 s | Unpaced | 62 + 62 | 79; 81; 83; 86 |
| | Paced | 85 + 31 | **0.5; 1.0; 54;** 91 |
| 5 MiB/s, 100 IOPS; 12 s | Unpaced | 2.7 + 2.7 | 1,596; 1,600; 1,603; 1,604 |
| | Paced | 2.0 + 1.0 | **59; 80; 185;** 1,449 |
| None; 5 s | Unpaced | 378 + 377 | 0.8; 2.7; 6.5; 9.8 |
| | Paced | 386 + 387 | 0.9; 4.1; 7.9; 9.2 |

Pacing costs 7% of the standard volume's throughput, and nothing without a limit. The longest delay is in the first window, before any
rate is known. At 100 IOPS the two probes use most of the operations themselves.

### After a stall

A window that contains a stall of the disk has almost no throughput, and the first controller took that for the disk's limit. Given
one step in a stall of 30 s, it set 10 KB/s, so the next step waited 37 s on a disk that had recovered. After 600 s it set 524 B/s,
whatever the earlier peak. The curve now starts from at least 1 MiB/s, and a simulated disk is back above half of 125 MB/s within 45 s
(`tests/services/store/test_io_scheduler.py`). This was found by reading, and not measured on a real disk.

## What else changed

- Checkpoints reach the disk only through the store ([checkpoints in memory](memory-first.md)), so no process leaves them as dirty pages.
- A paced write is hedged after 5 s, not 0.5 s: it is late by design, and a fourth copy loads another disk.
- One call, `WriteObjects`, replaces three, and names its class.

## What does not pass it

Partial copies of live batches are small, and are written unsynced. A trainer reads its node's segments directly, since they are
normally in the page cache; after a restart those reads compete with the commits.

## A starved CPU is not a congested disk

On [63 machines](wide-runs.md), one node lost 38% of its CPU time to its host. Its store wrote 4 MB/s on a disk that was idle 85% of the time, and every purge of the cluster waited for it
for over 200 s. A probe's time includes the wake-ups of its thread, so each looked like congestion, at any rate. The probing thread also sleeps between probes, and the time by which those sleeps end late is the same
delay without a disk. A probe now shows congestion only beyond four times the longest of the last 16 such delays. On a busy CPU, real congestion is therefore noticed later.

With a simulated disk of 125 MB/s, on one CPU beside three busy processes and a thread that holds the GIL, four periods of 6 s gave 52, 35, 31 and 27 MB/s before, and 115, 88, 77 and 103 MB/s after. One run each.
