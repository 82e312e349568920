# A restore's report omits lost records

After a rollback with lost metadata, or with `--allow-lost-ledger` and intact metadata, a restore lacked acknowledged records and reported no loss.

Status: fixed.

## Found by

The independent test of backup and restore, run by a model. The first case was a known gap.

## How it showed

Each restore had 200 of 400 records, and neither `missing_keys` nor `changes_lost_since`.

## Cause

The counter of changes, which the archive also has, was only in the metadata. With the flag, the restore distrusted the metadata's references but trusted that counter.

## Fix

The ledger's watermark, for which every ingest waits, now carries the counter, and so dates the disks. An old state names the missing objects unless the disks are newer than it.

Archiving the attempt id of the last ingest was the other option. It would also date disks without a ledger, but changes the archive's format. With a lost ledger and lost metadata, or with a bucket that was itself
rolled back, the report can still omit records.

## Cost

One more item in each write of the watermark. The report can name a loss that did not happen if the metadata is lost and only the ledgers were rolled back, or after a crash in an unacknowledged ingest.

## Tests

- `tests/cluster/test_lost_changes.py::test_restore_without_the_metadata_reports_changes_only_if_the_disks_lack_them`
- `tests/recovery/test_shards.py::test_restore_without_the_ledger_reports_the_lost_objects_of_the_intact_metadata`
