# One node that is short of CPU time holds back every purge for minutes

Status: open.

## Found by

[The independent, model-run test of faults at scale](../decisions/scale-check-0.9.0.md), which has the figures.

## How it showed

A node's host took 39 to 64% of its CPU time. After faults, waves were purged in up to 285 s, while the other 44 nodes had finished within 60 s. No limit was broken.

## Cause

By reading: the store's I/O scheduler takes slow probes for a congested disk, and paced its purges and repairs to about 7 MB/s, most of which ingest used.

## Possible fix

Not attempted. Subtract the probing thread's wait for a CPU from a probe's time, or pace only while the device is busy.

## Tests

None. It was seen on one starved virtual machine, and has not been reproduced locally.
