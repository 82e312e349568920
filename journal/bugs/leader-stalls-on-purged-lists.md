# After hundreds of medium lists, each leader stalls and is deposed

Status: fixed.

## Found by

The independent, model-run test of limits.

## How it showed

After 800 lists of 3,000 ids on 4,096 shards were purged, the leader changed about every 12 s, and single erasures took 2 to 15 s. One of three runs had not recovered after 130 s. Predictions continued.

## Cause

The state has one result for each pair of erasure and shard. Purged erasures leave it 2,000 at a time whatever their results, so one iteration deletes 1.7 million keys. A standby takes over first, and repeats the step.

## Fix

Every step whose cost follows the results has a bound in results (`control/erasure/record_batches.py`).

- A write of purged erasures to the ledger, and so the iteration that deletes them, has 20,000 results at most. A write of records to the archive had the same fault, and has 50,000. One erasure always fits.
- The leader counts the shards that its erasures name. From 2 million it refuses lists with 429, and from 4 million every erasure, until purged ones have left. Lists that were already queued are still admitted.
  A wave defers the removal of purged erasures only below 500,000.
- From cluster version 2, the results of one commit share a key. That alone shortens the deletion, but not the two writes.

The records themselves are unchanged, so receipts, reports and the feed are too.

On four CPUs, the original script gave 11 changes of leader before the fix, single erasures of up to 16 s, and a controller of 2.4 GB. After it there was no change, they took up to 0.5 s, and the controller had 1.1 GB.
It runs at cluster version 2, so the shared keys are part of that.

## Cost

While a node that is down holds all purges, lists are refused after about 2 million ids if they are short, or after 500 lists that each name 4,096 shards. They were accepted until the leader failed.

## Tests

In `tests/control/leader/test_history_size.py`:

- `test_write_of_purged_erasures_is_bounded_by_their_results`
- `test_archive_writes_are_bounded_by_their_results_and_a_single_erasure_overtakes_the_lists`
- `test_lists_are_refused_before_single_erasures_until_purged_ones_have_left`
