# An interrupted restore into a new directory starts as an empty cluster

A restore into a new directory was interrupted early, and the directory was started. It served as a cluster without any erasure, which stored the erased users again.

Status: fixed.

## Found by

The independent test of the health checks and alarms, run by a model, from a lead of the test of backup and restore.

## How it showed

After one Ctrl-C and `expunge up`, an ingest stored a purged user, the erasure was 404, and the version fell from 6 to 4.

## Cause

The first record of a restore was the watermark of its new epoch. Before that, the directory looked like any new one.

## Fix

A restore into a new directory writes the file `awaits-restore` before it reads the backup. So does a store that starts with `--restore` on an empty disk, which covers
new machines. No controller founds a cluster beside that file, and `up` refuses at once if it would otherwise store a new cluster's defaults. The message says how to found
an empty cluster anyway. The file does not hinder a cluster that has a commit, so a replaced disk still joins, and a store deletes it when it reaches a leader.

A mark in the metadata store or the ledger was rejected: neither runs while the backup is verified, which is the longest part.

## Cost

A refused restore into a new directory leaves that file too.

## Tests

- `tests/cluster/test_interrupted_restores.py::test_new_directory_founds_no_cluster_until_its_restore_has_finished`
