# Without an archive, a restore can change the times of a purged erasure

With `ledger_archive = "none"`, an erasure that was purged just before the metadata store was lost gets later times and no counts.
The user stays erased.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

The cluster was killed right after `purged`, and restored without its metadata. The erasure had later times, null counts and no
`requested_at`. With 5 s before the kill, nothing changed. A second suspected trigger, a snapshot during an append, was not run.

## Cause

Without an archive, `purged` is reported after the commit. The final record reaches the ledger up to 0.5 s later, or after a wave.

## Fix

Without an archive, [each state of an erasure](rollback-changes-acknowledged-at.md) is reported only once the ledger has its record.
These writes are not deferred during a wave. The write after which a purged erasure leaves the control state still is.

## Cost

Without an archive, each erasure takes three more writes to the ledger, which a wave batches.

## Tests

- `tests/recovery/test_lost_evidence.py::test_purged_erasure_keeps_its_times_without_an_archive`
