# Erasing many records of one user freezes every trainer

An erasure that names 50,000 records of one user by record id stops each trainer in turn, and the shard never returns to the vote.

Status: fixed.

## Found by

The independent stress test.

## How it showed

The erasure stayed `acknowledged`, and within 20 s no trainer reported. Sending that user's records again also froze the gateway.

## Cause

The index of record owners has one row for each erased record, all with the user's key. A lookup scanned and verified all of them for each
stored record of the user, while it held the GIL. The leader took the silent trainer for a lost one, and gave the job to the next.

## Fix

A lookup sorts the queries that pass the Bloom filter, and equal ones share one scan. That covers every index and caller, the gateway too.

Keeping one row for each user was rejected, because receipts need every position. Sorting equal keys by position would let a scan stop
at the first row, but changes the stored format.

## Cost

Not measurable. These are the best of 30 lookups (3 for the last row) on a busy machine:

| Lookup | Before | After |
|---|---|---|
| 300,000 queries with 170 hits, in 50,000 keys | 6.8 ms | 4.9 ms |
| 50,000 distinct hits | 13.1 ms | 13.1 ms |
| One key, 20,000 times on both sides | 2,303 ms | 1.0 ms |

## Tests

tests/data/test_sorted_index.py::test_rows_of_a_repeated_key_are_scanned_once_for_all_its_queries counts the scanned rows: 600, and 120,000
without the fix.
