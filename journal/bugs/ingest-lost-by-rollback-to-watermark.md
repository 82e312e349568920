# A rollback of the metadata to just before an ingest lost the acknowledged batch

If the cluster was killed within half a second of an ingest and its metadata store was rolled back, it started without a refusal and deleted the batch.

Status: fixed.

## Found by

The simulation's author noted it as a limit. The independent, model-run test of backup, restore and recovery showed it on release 0.3.0.

## How it showed

Copy the SQLite file, ingest 20 records, kill every process, and put the copy back. There was no `metadata_rolled_back`, and 0 of the 20
records remained.

## Cause

A rollback is detected by the ledger's commit watermark. Acknowledgments of erasures and sweeps waited for it, but an ingest's reply did not.

## Fix

The leader holds the reply to an ingest or a change of ensembles until the ledger has that commit's watermark. The
[exact attempt ids](sweep-later-records-of-one-node.md) alone keep the batch in this case, but not after a rollback to a commit at which
the ingest was already open.

## Cost

Each ingest waits for one write to a majority of the ledger, which concurrent ones share. The effect on speed was not measured. A rollback beneath
a controller that keeps running is outside assumption A2, and was not tried.

## Tests

- `tests/control/test_skipped_attempts.py::test_change_is_confirmed_only_once_the_ledger_knows_its_commit`
- `tests/system/test_partial_rollbacks.py::test_rollback_of_the_metadata_to_just_before_an_acknowledged_ingest_is_refused` needs a race to fail
  without the fix. It lost the record in one run on 0.3.0, and passed in one that had only the exact attempt ids.
