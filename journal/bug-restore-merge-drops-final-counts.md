# A merge of unread data takes the counts from an erasure that was already retrained

An erasure is `retrained` but not yet purged, and the cluster is then restored from a rollback without one disk. The restore that later merges that disk
turns the erasure's counts to null, and its receipts lose their model digests.

Status: open.

## Found by

The fault harness: `start_late_after_rollback` in seed 4001 of `--fault-count 0 --operator-fault-count 6 --node-count 5 --kinds recovery`.

## How it showed

Four erasures reported 1 to 3 matched records before the rollback and after the first restore, and null after the second. Their states and times
stayed, and no erased record returned.

## Cause

`_has_uncounted_records` in `recovery/erasures.py` distrusts every unpurged erasure of which a merge removes a record, because it
[may have run without that disk](bug-receipts-unread-records.md). These had run before the disk was absent, so the merge removed only copies of records that they had counted.

## Fix

None yet. The epoch of `first_clean_version` does not separate the two cases: an erasure can be acknowledged before the first restore and retrained after it.
The first restore would have to store which erasures were already retrained, or mark the others as partial so that the merge needs no such rule. Neither was built.

## Cost

The fault `start_late_after_rollback` fails whenever such an erasure exists. The checker does not excuse it.

## Tests

`tests/recovery/test_merged_counts.py`, expected to fail.
