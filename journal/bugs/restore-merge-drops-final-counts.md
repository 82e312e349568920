# A merge of unread data takes the counts from an erasure that was already retrained

An erasure is `retrained` but not yet purged, and the cluster is then restored from a rollback without one disk. The restore that later merges that disk
turns the erasure's counts to null, and its receipts lose their model digests.

Status: fixed.

## Found by

The fault harness: `start_late_after_rollback` in seed 4001 of `--fault-count 0 --operator-fault-count 6 --node-count 5 --kinds recovery`.

## How it showed

Four erasures reported 1 to 3 matched records before the rollback and after the first restore, and null after the second. Their states and times
stayed, and no erased record returned.

## Cause

`_has_uncounted_records` in `recovery/erasures.py` distrusts every unpurged erasure of which a merge removes a record, because it
[may have run without that disk](receipts-unread-records.md). These had run before the disk was absent, so the merge removed only copies of records that they had counted.

## Fix

A recovery marks its unfinished erasures with `precedes_unread_data`, unless the old state already knew of a disk that may hold unread records.
Later recoveries keep the mark. A merge treats a marked erasure like a purged one: it keeps its counts unless the merge removes more records than
it has counted, in total or in one shard.

The epoch of `first_clean_version` would not do: an erasure can be acknowledged before the first restore and retrained after it.

## Cost

One more field of an unfinished erasure in the control state.

## Tests

`tests/recovery/test_merged_counts.py`
