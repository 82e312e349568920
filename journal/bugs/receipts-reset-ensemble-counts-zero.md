# A receipt says "No records matched" after the promotion of an ensemble whose training had failed

If an ensemble's training failed during an erasure, and it then recovered, was promoted, and the previous one was deleted before its own
retrain ended, the receipt said "No records matched". The user was erased.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

The candidate raised on one record, so the erasure of another user reset its shard. The record's author was erased, the candidate was promoted,
and the slow previous ensemble was deleted. The first user had five records, and got a signed receipt with `matched_records` 0 and no shard.
Without the failing record, the count is 5.

## Cause

A reset removes the records without counting them, and relies on the ensemble that is promoted at that time (`abandon_results` in
`control/shards.py`). The deletion in turn assumes that the ensemble that is promoted now counts every erasure after its `ready_sequence`
(`_has_unreported_counts` in `control/ensembles.py`). So it neither waits nor sets `has_partial_counts`, and no results sum to 0.

## Fix

Each shard stores the sequence of its last reset. The promoted ensemble counts as having reported only on erasures after its build and after
all its resets. So the deletion waits for the other ensemble's retrain, and if that fails too, the receipt has no counts.

## Cost

One more field in each shard's record. A reset of one shard also delays the deletion for earlier erasures in other shards.

## Tests

- tests/system/test_ensemble_interference.py::test_erasure_is_not_unmatched_after_the_promotion_of_an_ensemble_that_was_reset
