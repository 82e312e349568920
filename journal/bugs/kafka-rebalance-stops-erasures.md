# A rebalance in an outage of the archive stops all later erasures

Status: fixed. No release had it.

## Found by

The independent, model-run test of the consumer's fixes.

## How it showed

The archive was unreachable, 50,000 erasures awaited it, and a second consumer joined and left. A later erasure did not reach the cluster in 120 s, and nothing was logged.

## Cause

[Holding offsets until the archive has an erasure](kafka-erasure-committed-before-archive.md) came with a limit of 100,000 unfinished messages. A revocation dropped a partition's offsets but not its deliveries, and the member then read the same messages again.
Each rebalance added a copy.

## Fix

A delivery whose partitions are all revoked is cancelled, since their next owner repeats it. One that also has a partition that stays, as with a cooperative assignor, goes on. Reaching the limit is logged.

## Cost

None measured.

## Tests

- `tests/consumer/test_pipeline.py::test_rebalances_in_an_outage_of_the_archive_stop_no_later_erasure`
