# An unpromoted plug-in that fails stops every purge

An unpromoted plug-in raises on a record that arrives after its build. Purges wait for ever, its audit hangs, and `promote` exits 0.

Status: fixed.

## Found by

The independent test of the models, which confirmed a known bug of 0.2.0.

## How it showed

No purge in 30 s, no audit result in 40 s, and a successful promotion.

## Cause

Only a train job applied new tombstones to a shard. An audit waited for a model, and a promotion checked only the number of voters.

## Fix

After three failed train jobs in a row over at least 8 s, the shard's training counts as failed. One failure is not enough, because the
restart of a store causes that. A rewrite job then resets an unpromoted shard for each pending erasure: it applies every tombstone, and
discards the checkpoints and the model. Resets alternate with train jobs, so the shard recovers once the record is erased or the plug-in is
repaired.

Its audit and its ensemble's promotion are refused until then. A promotion can still precede the first attempt on a new record, since it
does not wait for the newest records.

## Cost

The first purge waits about 8 s longer, and for a job that hangs it waits for three timeouts. A longer outage of the stores also costs an
unpromoted shard its checkpoints. A reset shard reports no counts, so only the other ensembles supply them. The stored shard record has one
more field, with a default.

## Tests

- tests/system/test_unpromoted_ensembles.py::test_ensemble_whose_training_fails_delays_no_purge_and_recovers_exactly
- tests/control/test_unpromoted_ensembles.py::test_candidate_whose_training_fails_delays_no_purge
- tests/control/test_unpromoted_ensembles.py::test_candidate_whose_training_fails_cannot_be_promoted_until_it_trains_again
- tests/control/test_unpromoted_ensembles.py::test_failing_training_ends_an_audit_with_an_error
