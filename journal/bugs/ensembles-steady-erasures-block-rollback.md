# Steady erasures block a rollback and a build

Under a steady stream of erasures, the previous ensemble has no voters, so a rollback is refused. A new build copies nothing.

Status: fixed.

## Found by

The independent test of the models. The rollback was a known bug of 0.2.0.

## How it showed

With eight erasures a second and retrains of 2 s, `default` had 0 of 4 voters, and `promote default` failed. With four a second, a build
stayed at 0% for 90 s while 7 of 9 slots were idle.

## Cause

An unpromoted shard leaves the vote at each erasure, so its next model is always outdated. A promoted shard got no copy job while it had a
pending erasure, and a new erasure cancelled one.

## Fix

A promotion below the vote floor is pending. The main dispatcher then retrains that ensemble like the promoted one, and its voters are
fenced only at the deadline, so acknowledgments wait for its swaps. The gateway repeats the request for up to the erasure deadline. The
state is not stored: it expires 15 s after the last request, and a new leader learns it from the next. A stored state was rejected, because
it would promote an ensemble long after the caller had given up.

A copy is overdue once a whole retrain of its shard has ended with further erasures pending. It then goes before that shard's next retrain,
and no erasure cancels it. It starts at once if no other retrain waits for a slot, and otherwise within the build's guaranteed share.

Without a promotion, the previous ensemble still has few voters under such a stream, as the manual says. Purges still wait for its retrains,
which have a guaranteed share of the slots. Discarding its checkpoints for each purge would make every rollback a retrain from nothing.

In simulated time, with eight erasures a second and retrains of 4 s, a purge took about 42 s with 6 slots and 24 s with 16.

## Cost

While a promotion is pending, the two ensembles share the slots, and an acknowledgment can wait for two retrains, within the deadline.
During a build, one retrain of each shard can wait for its copy. In the original scripts, the build now takes 6 s and the rollback succeeds.
Nothing was measured at scale.

## Tests

- tests/control/test_unpromoted_ensembles.py::test_purge_finishes_under_a_steady_stream_of_erasures
- tests/system/test_unpromoted_ensembles.py::test_build_promotion_and_rollback_succeed_under_steady_erasures
- tests/control/test_unpromoted_ensembles.py::test_promotion_succeeds_under_a_steady_stream_of_erasures
- tests/control/test_unpromoted_ensembles.py::test_pending_promotion_delays_an_acknowledgment_until_the_deadline_or_its_own_expiry
- tests/control/test_unpromoted_ensembles.py::test_build_copies_its_records_under_a_steady_stream_of_erasures
