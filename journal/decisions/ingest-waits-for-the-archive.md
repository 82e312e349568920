# An ingest waits for the archive, so that its loss is reported

## Problem

The archive got the change number with the next write of the version, up to 0.25 s after the reply. A rollback of every disk to just before
an acknowledged ingest, with a stop inside that interval, lost its records, and the next start saw nothing to report.

## What can be known

Compare two histories. In the first, the cluster crashes at time T. In the second it acknowledges an ingest after T, crashes, and is rolled
back to T. The disks are equal, so only the archive can tell them apart, and only if it was written before the reply.

| Option | Result |
|---|---|
| Write the change number when the ingest opens, beside its batch | No latency, but every power loss during an ingest would start an epoch and report a loss that has not happened. |
| Report every start after an unclean stop | The same false reports. |
| Wait for the existing write of the version | It checks the marker and the claims and deletes old files: up to six requests in sequence on a bucket. |
| Always wait | An outage of the archive would stop ingest too. |
| Wait for one write, beside the ledger's watermark, unless the archive fails or is 2 s behind | Chosen. |

The write is one empty file, shared by all ingests that commit while the last one is in progress. The writes of the version delete the old files.

## Cost

200 ingests of one record in sequence, on three nodes of `up` with the archive on the same disk, on four busy CPUs, three runs alternately:

| | Median, ms | 90th percentile, ms |
|---|---|---|
| Without the wait | 21.2, 19.8, 21.8 | 28.9, 29.6, 29.9 |
| With it | 22.0, 23.4, 25.6 | 33.1, 34.0, 34.7 |

With a bucket, which was not measured, an ingest waits for one PUT, or for two if another ingest has just committed. The bucket then gets up to
one PUT for each group of ingests, where it got four a second. The first ingest of an outage can wait 2 s.

## Limit

While the health has `archive_lagging`, ingests are acknowledged without the archive, and the two histories are equal again. A rollback that
follows before the archive has caught up loses them unreported. Refusing records for the whole outage would lose more than it reports.

## Tests

`tests/control/leader/test_archive.py`. The simulation of recoveries excused the ingests of the last 1.5 s, and now requires a report for every one.
It did not detect a removal of the wait in 500 s of seeds, since the write still starts at once and a stop rarely falls into it. The scripted test does.
