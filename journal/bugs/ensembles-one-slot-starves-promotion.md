# With one slot, steady erasures keep a promotion pending for ever

With one training slot and erasures that never stop, a pending promotion got no retrain, so its ensemble never reached the vote floor.

Status: fixed.

## Found by

An independent test of 0.7.0.

## Cause

The promotion had half of the slots, rounded down. An earlier fix gave it turns on the only slot, and was undone because it stopped predictions. That
fix is lost. Presumably the promoted retrains then missed their deadline, whose fences emptied the vote.

## Fix

The promotion is a class of [the fair queue](../decisions/one-scheduler.md) with half of the slots' time. It starts no job unless the promoted retrains
would still precede every deadline fence at half of their speed. Its shards then have only the eighth of any unpromoted ensemble.

## Cost

While a promotion is pending on one slot, retrains take twice as long. Without that slack, a promotion is slower than in 0.7.0 on any number of slots.

## Tests

- `tests/control/scheduling/test_single_slot.py::test_pending_promotion_gets_the_only_slot_unless_that_could_empty_the_vote`
