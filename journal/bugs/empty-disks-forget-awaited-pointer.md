# Empty disks forget that the previous archive awaits its pointer

Status: fixed.

## Found by

The independent, model-run test of erasures and recoveries.

## How it showed

The archive was moved while the old one was unmounted, so erasures stayed `queued`. Every disk was then lost. The nodes started on empty ones, acknowledged an erasure, and never wrote
the pointer. A restore of a backup from before the move exited 0, and served that user.

## Cause

Only the ledger's record had [`awaits_pointer`](restore-misses-archive-without-pointer.md) and the earlier locations.

## Fix

The leader also writes that record to `settings/pending-move` in the new archive, before the ledger, and `null` once the wait is over.
A ledger whose record has no marker adopts it in the start-up checks, so no tick of the first term permits an acknowledgment.

## Rejected options

A ledger with a marker does not adopt the file. A deposed leader's late write could otherwise stop the acknowledgments of a cluster that has deleted its old archive since.

## Cost

One listing for each term, and one file that 0.8.0 ignores.

## Tests

- `tests/identity/test_other_histories.py::test_start_on_empty_disks_still_awaits_the_pointer`
