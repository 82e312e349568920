# A new retention limit expires records without a confirmation

A limit that had been removed still counted as accepted, so a later one of at least that length needed no confirmation.

Status: fixed.

## Found by

The independent test of records and import.

## How it showed

An empty cluster was started with 30 days, and then without a limit. After an ingest, a mistyped limit of 36 deleted 96 of 100 records.

## Cause

The stored acceptance was never deleted. A second rule accepted any new limit that did not move the cutoff on that day.

## Fix

A leader without a limit deletes the acceptance. The second rule is gone.

## Cost

If a node without the limit leads after the confirmation, during a rolling restart, the limit must be confirmed again. So must the
limit of a cluster that was restored without its metadata, by the next slice boundary.

## Tests

- tests/control/test_retention.py::test_limit_that_was_removed_needs_a_new_confirmation
- tests/control/test_retention.py::test_new_limit_that_leaves_the_cutoff_in_place_needs_a_confirmation
