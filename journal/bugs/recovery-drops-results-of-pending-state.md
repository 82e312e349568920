# A recovery drops the counts of an erasure whose acknowledgment was being archived

If the archive had stored an acknowledgment but not confirmed it, and the shard retrained meanwhile, a restore or a rollback to that state
lost the shard's counts. The receipt could then say "No records matched". The user stayed erased.

Status: fixed.

## Found by

The independent check of the durable states of erasures.

## How it showed

The bucket applied the PUT of the `acknowledged` record, and its reply was slow or an error. The shard was retrained and rewritten.
After `restore --from-disks` with intact metadata, the erasure of a user with six records had `matched_records` 0 and `unmatched_count` 1.
A rollback of every disk to a snapshot of that time also gave `matched_records` 0. With a prompt reply, the count was 6.

## Cause

`_select_latest_erasures` in `recovery/erasures.py` takes the results from the source with the latest state. The archive's record is
`acknowledged` and has no results yet. The metadata has them, but its status is still `queued`, with `pending_times`. The erasure is in the
old state and no object is gone, so `has_partial_counts` stays false.

## Fix

Until an erasure is `retrained`, a recovery merges the results of all sources by shard.

## Cost

None.

## Tests

- tests/system/test_pending_states.py::test_restore_keeps_the_results_that_followed_the_archived_acknowledgment
