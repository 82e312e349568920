# Concurrent erasures count one record several times

When erasures that name the same user arrive at once, each counts the records, in signed receipts and in the report.

Status: fixed.

## Found by

The independent test of the clients.

## How it showed

Eight threads erased one record of each of 40 users, each whole user, and a list of the same users. The report stated 227 removed records
of 200, and 12 of the 40 receipts had a wrong total.

## Cause

A record counted for its earliest ledger sequence, but group commit gives all waiting erasures one entry, and so one sequence.

## Fix

A record counts for the erasure that holds its first tombstone. Positions in the ledger order the erasures within an entry too.
One entry for each erasure was rejected, because a wave depends on group commit.

`is_already_erased` in the results of an erasure compared sequences in the same way. With the new counts alone, the second erasure would have
reported `no_match`, which suggests a misspelled id. It now compares erasures too.

## Cost

A job reads the erasure id of each matched tombstone. That was not measured. Counts that an earlier release stored stay as they are:
the records are gone, so they cannot be counted again.

## Tests

- `tests/privacy/test_counts.py::test_record_counts_only_for_the_first_erasure_also_within_one_ledger_entry`
- `tests/privacy/test_counts.py::test_user_of_an_earlier_erasure_in_the_same_ledger_entry_is_already_erased`
