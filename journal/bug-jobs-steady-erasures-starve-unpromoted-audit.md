# Steady erasures starve the audit of an unpromoted ensemble

The audit of an unpromoted shard does not answer while erasures arrive faster than the shard retrains.

Status: open.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes.

## How it showed

With ten erasures a second and retrains of 1.3 s, the promoted ensemble's audit answered in 17 s. The other had no answer after 45
s.

## Cause

An unpromoted shard loses its model at each erasure, so it never has one to audit. Only a promoted shard's audit becomes overdue.

## Fix

None was attempted. Keeping the model for the audit would make acknowledgments wait for an unpromoted ensemble.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_audit_of_an_unpromoted_shard_starts_under_a_steady_stream_of_erasures`
