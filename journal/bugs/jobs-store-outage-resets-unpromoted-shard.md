# An outage of the stores resets an unpromoted shard

If the stores were unavailable for over 8 s while an unpromoted shard had a pending erasure, the shard lost its checkpoints and that erasure's counts.

Status: fixed.

## Found by

An independent test of 0.7.0.

## Cause

Three failed train jobs in 8 s meant that the shard's training fails, whatever the error. A reset then became due, and went first when the stores returned.

## Fix

A trainer reports whether its job raised `UnavailableError`. For an unpromoted shard such a failure does not count toward a reset, which needs the
stores too. It still moves the retry behind later erasures, so that a shard with an unreadable object cannot take every turn.

## Cost

An unpromoted shard whose train jobs always raised that error, while a reset would not, delayed purges until its ensemble was deleted.
[That is fixed](jobs-failing-shard-blocks-purges.md).

## Tests

- `tests/control/scheduling/test_unpromoted_ensembles.py::test_outage_of_the_stores_resets_no_shard`
