# An unpromoted plug-in that crashes its trainer delays erasures

An unpromoted plug-in that ends its process keeps killing trainers, which delays retrains and purges by minutes or more.

Status: fixed.

## Found by

The independent check of the fixes of training, scheduling and ensemble changes.

## How it showed

With 3 slots and 8 shards whose plug-in calls `os._exit`, an erasure was still `acknowledged` after 110 s. A second run showed the
same. Neither ran long enough to see whether it ends.

## Cause

By reading: a shard is reset only after five lost trainers, and its retries have no backoff. They kill the trainers that run the
resets and the promoted ensemble's rewrites. In simulated time, four shards killed 53 trainers in the fifth minute.

## Fix

After three lost trainers, an unpromoted shard's training counts as failed. Such shards are retried one at a time, 30 s after the
last failure of any of them. Meanwhile each is reset for its erasures, without a train job.

## Cost

Each shard still ends three trainers, and one more after a change of leader. After a repair of the plug-in, these shards retrain one
after another.

## Tests

- `tests/control/test_unpromoted_ensembles.py::test_candidate_that_crashes_its_trainers_is_not_retried_without_delay`
- `tests/control/test_unpromoted_ensembles.py::test_purge_does_not_wait_for_the_retry_of_a_crashing_candidate`
- `tests/control/test_unpromoted_ensembles.py::test_repaired_shards_train_although_another_keeps_crashing`
