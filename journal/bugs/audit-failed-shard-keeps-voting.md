# A shard that has failed its audit keeps voting at the floor

If the vote is at `min_voting_share`, a model that has failed its audit is served until its retrain from nothing ends.

Status: fixed.

## Found by

The independent test of suspected faults. The runbook described the behaviour.

## How it showed

With 2 shards and the default share of 0.75, a model with a wrong bias was served for 14 to 15 s after its audit.

## Cause

The floor applied to this drop on purpose: every audit of a nondeterministic model fails, so dropping them all would empty the vote. But a failed audit may also mean
that the model has not forgotten a user, and a shard that is not clean must not be served.

## Fix

The shard is dropped below the floor too. This fix at first kept the last voter, which [another](audit-failed-last-voter.md) drops.

## Cost

If many audits fail at once, the vote can fall below the floor until the retrains end, and individual erasures wait for their retrain or deadline meanwhile.

## Tests

- `tests/control/test_audit_repair.py::test_failed_shard_is_dropped_although_a_deadline_fence_of_the_same_commit_reaches_the_floor`
- `tests/control/test_audit_repair.py::test_model_that_fails_every_audit_is_dropped_and_settles`

They replace tests that asserted the floor. The simulation's check of the floor now requires this drop.
