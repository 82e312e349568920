# A receipt calls a full shard empty, and the index calls a remaining user purged

While one of two ensembles still retrains, a receipt says "no record remains" of its shard. `receipt --file` gives `purged` for a user of whom only one record was erased.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Receipts said `no record remains (ensemble default)` of shards with about 500 records. `index.csv` said `purged`, with exit status 0, for a user with 4 records.

## Cause

The page reads a count without a digest as an empty shard, and the receipt of a user copied the count of one ensemble to the shards of all.
A restore produces the same pair, because it counts the records that it removes before the shard has a model. That case was found by reading.

The index took the state of the last erasure, whatever its scope.

## Fix

A shard that has not reported gets no count, and a result without a digest is used only once the erasure is retrained. The page is unchanged,
so issued receipts still verify.

The index has the result `records_only`, with exit status 1. Otherwise it gives the least advanced state, so that a purged record cannot hide a pending user.

## Cost

The count of a shard that an erasure has emptied appears only when the whole erasure is retrained. A script that reads `index.csv` may see a new value.

## Tests

- `tests/privacy/test_counts.py::test_shard_is_not_called_empty_because_another_ensemble_has_retrained`
- `tests/privacy/test_counts.py::test_result_without_a_digest_means_an_empty_shard_only_after_the_retrain`
- `tests/cli/test_receipt_index.py::test_user_is_purged_only_if_the_whole_user_is`
