# Without an archive, a restore can change the times of a purged erasure

With `ledger_archive = "none"`, an erasure that was purged just before the metadata store was lost gets later times and no counts.
The user stays erased.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

The cluster was killed right after `purged`, and restored without its metadata. The erasure had later times, null counts and no
`requested_at`. With 5 s before the kill, nothing changed. A second suspected trigger, a snapshot during an append, was not run.

## Cause

Without an archive, `purged` is reported after the commit. The final record reaches the ledger up to 0.5 s later, or after a wave.

## Fix

None was built. `purged` would have to wait for the ledger's copy, as it waits for the archive's. The leader defers those writes
during a wave (`control/history.py`), so that needs a new order of its writes.

## Cost

A receipt from before the loss stays valid, but a new one differs. An archive, which is the default, prevents it.

## Tests

- `tests/recovery/test_lost_evidence.py::test_purged_erasure_keeps_its_times_without_an_archive`
