# A restore reports no loss although whole shards are gone

After the loss of three of five disks and of the metadata, a restore lacked acknowledged records, printed no warning, and reported that nothing was known to be lost.

Status: fixed.

## Found by

The independent test of the operator's tools, run by a model.

## How it showed

14 of 799 records were gone with a backup, and 38 with `--from-disks`. The loss of all five disks was reported.

## Cause

The surviving ledgers were as new as the archive, which counted as proof that no change was lost.
Only the metadata or a manifest can name a missing object, and a shard with all its replicas on the lost disks had neither.

## Fix

Without metadata that names the objects, the restore compares the archive's list of disks with those that answer. If three are gone, it sets `changes_lost_since` to the backup's time, or to the unknown time.
Reporting each shard without a manifest was rejected. A shard that never had a record has none either, and a lost batch would still go unreported.

## Cost

The report can name a loss that did not happen, if no object had all its replicas on the lost disks.
It can still omit records if the metadata is lost together with the archive, or with the only two copies of an object.

## Tests

- `tests/recovery/test_lost_evidence.py::test_loss_of_three_disks_without_the_metadata_is_reported`
