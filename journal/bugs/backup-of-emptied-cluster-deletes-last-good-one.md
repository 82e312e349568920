# The backup of an emptied cluster deletes the last good one

Status: fixed.

## Found by

The independent, model-run test of restores.

## How it showed

The nodes started on empty disks. The scheduled `backup --bucket` exited with 0 and no records, and deleted the older chain. Before that, it was already the default of a restore.

## Cause

Only `unread_data` made a backup fail. The report of the lost records did not.

## Fix

A backup is partial while the health has `unread_data` or `recovery_unaccepted`. Its run fails and deletes nothing, and a restore does not choose between it and the last whole backup.
A cluster that has also lost its archive has no report. A bucket backup is therefore partial too if its ledger lacks the previous backup's marker, and is in no later epoch.

Rejected: storing nothing, which leaves the records since the loss without a backup; and comparing record counts, which erasures and retention lower too.

## Cost

Backups fail until `accept-recovery`, so erased users stay in the bucket for longer unless `delete-backups` runs. A run reads one more summary, and its copy of the ledger twice more. The summary has three more fields, which 0.8.0 ignores.

## Tests

`tests/cluster/test_bucket_backups.py::test_backup_that_may_lack_records_deletes_no_older_one_and_is_no_default`, `tests/cluster/test_bucket_backups.py::test_cluster_that_was_founded_again_deletes_no_backup_until_it_has_recovered`
