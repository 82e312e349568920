# A receipt signs 0 matched records for a user whose records were unread

After a restore without the nodes that hold a shard, the erasure of one of its users is signed as "No records matched", even after a merge has removed the records.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

Three of six nodes were off during a restore. The later merge printed "left out 2 erased ones", and the `purged` receipt signed `matched_records` 0.

## Cause

No job reads unread data, so the erasure counted nothing. A restore corrected a finished count only if it had a backup, and only if its total was higher,
so that the matches of one shard could hide those of another.

## Fix

An erasure that is admitted while a store reports unread data has no counts. Neither has an unpurged one of which a merge of unread data removes any record, which covers
nodes that were still absent. Other finished counts are compared shard by shard.

Adding the two counts was rejected: an absent disk may also hold copies of the records that the erasure has already counted.

[Absent disks](receipts-absent-disks.md) have their own fix. The test also saw the merge
repeat "ingest them again" although it had recovered every record. The warning names only manifests, which the returned stores have probably swept. That was not confirmed.

## Cost

While the health has `unread_data`, new erasures have null counts, which stay null if that data is later discarded.

## Tests

- `tests/recovery/test_erasures.py::test_merge_of_unread_records_invalidates_the_count_of_their_erasure`
- `tests/recovery/test_erasures.py::test_records_of_another_shard_do_not_hide_those_that_only_the_backup_has`
- `tests/control/test_unread_counts.py::test_erasure_has_no_count_while_a_store_holds_unread_records`
