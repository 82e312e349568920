# A restore could still merge the records of a lost ledger without the flag

`restore --from-disks` merged unread records whose ledger and archive were lost without `--allow-lost-ledger`, if the metadata was lost too, or if rolled-back
disks had been started with `--skip-archive-check`. Erased users then returned, in the first case without a warning.

Status: fixed.

## Found by

The independent test of backup and restore.

## How it showed

The disks and the archive were lost after an acknowledged erasure, and the bucket kept the records. The cluster was started, had `unread_data`, and then
lost its metadata. The restore exited with 0 and printed no warning, the health had no problem, and the erased user was exported. With the metadata, it refused.

In the second case the disks were rolled back, the archive was lost, and the bucket had later objects. After one start with `--skip-archive-check`, the
restore needed no flag, and repeated only the warning about the unread archive. Without that start, it refused because of a gap in the ledger.

## Cause

`_has_objects_without_ledger`, from [an earlier fix](restore-records-of-a-lost-ledger.md), takes the skipped attempt ids only from the metadata. It
also ignores those of every automatic recovery, although one that skipped the archive has applied no lost erasure. `_find_lost_sequence` then ignores the
kept manifests, because they precede the epoch of that recovery.

## Fix

Each store saves the skipped attempt ids of its view in `unread-data.json`, and a restore uses those copies if the metadata is lost or rolled back. Every archive is
ahead of such metadata, so only one that is ahead of the nodes then counts as that of the lost history. An automatic recovery marks the ids that it skips without the archive.

## Cost

One small file for each node, and one field in the control state. The flag is also needed if the lost history had no erasure. A store that has reached no leader
since the loss has no such copy, so at least one other store must have survived with it.

## Tests

- `tests/cluster/test_unread_record_consent.py::test_records_of_a_lost_ledger_need_consent_after_a_loss_of_the_metadata`
- `tests/cluster/test_unread_record_consent.py::test_records_of_a_lost_ledger_need_consent_after_a_start_that_skips_the_archive`
- `tests/recovery/test_lost_evidence.py::test_stores_show_the_records_of_a_lost_ledger`
