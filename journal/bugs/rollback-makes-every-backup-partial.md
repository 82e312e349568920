# After a rollback that lost nothing, every bucket backup is partial

Status: fixed.

## Found by

The independent, model-run test of the restore fixes. No release had the bug.

## How it showed

An idle cluster was rolled back to a snapshot from just before a bucket backup. Every later backup exited with 1 and deleted nothing, and there was no recovery to accept.

## Cause

The [check for a cluster that was founded again](backup-of-emptied-cluster-deletes-last-good-one.md) required the previous backup's marker or a later epoch. The marker reaches only the ledger, so its loss causes no recovery.

## Fix

A backup is also complete if it has the previous one's archive marker, which a new founding changes, and no lower change number.

Rejected: comparing only the archive marker, which would miss every rollback of the disks together with their archive.

## Cost

After such a joint rollback, which the cluster cannot detect, backups are partial only until the change number has caught up. The summary has two more fields, and a run reads its copy of the ledger once more.

## Tests

`tests/cluster/test_bucket_backups.py::test_rollback_that_loses_only_the_marker_keeps_backups_complete`
