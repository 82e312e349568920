# Steady erasures starve the audit of an unpromoted ensemble

The audit of an unpromoted shard does not answer while erasures arrive faster than the shard retrains.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes.

## How it showed

With ten erasures a second and retrains of 1.3 s, the promoted ensemble's audit answered in 17 s. The other had no answer after 45
s.

## Cause

An unpromoted shard loses its model at each erasure, so it never had one to audit. Only a promoted shard's audit became overdue.

## Fix

Once an audit has waited for 15 s, the leader retains the shard's next model outside the vote, and the audit takes the turn of the
next retrain. The model is released when the audit ends or fails, or a train job starts. Keeping it in the vote was rejected,
because acknowledgments would wait for an unpromoted ensemble. Releasing it at a preemption starved the audit again.

## Cost

A requested audit delays the shard's next retrain, and so `retrained` and `purged`, by one audit. Preempted audits are repeated
in place of that retrain for five minutes at most.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_audit_of_an_unpromoted_shard_starts_under_a_steady_stream_of_erasures`
- `tests/control/test_unpromoted_ensembles.py::test_repeated_audits_and_a_purge_finish_under_periodic_erasures`
- `tests/control/test_unpromoted_ensembles.py::test_audit_of_a_fenced_model_delays_no_acknowledgment_and_retains_the_model_until_it_ends`
