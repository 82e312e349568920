# The last voter keeps voting after a failed audit

A shard that fails its audit keeps voting until it is retrained, if no other shard votes.

Status: fixed.

## Found by

The [fix for failed audits at the floor](audit-failed-shard-keeps-voting.md), which leaves this case.

## How it showed

Only in the test below.

## Cause

Dropping that shard would stop predictions, and every audit of a nondeterministic plug-in fails.

## Fix

The last voter is dropped too. The audit cannot tell an erased record from nondeterminism, and a model that may hold an erased
user is worse than a refused prediction.

## Cost

If every voter fails its audit, predictions get 503 until a retrain ends. That can follow an upgrade of a plug-in's library, and
recurs at each audit of a nondeterministic plug-in with one shard.

## Tests

In `tests/control/test_audit_repair.py`:

- `test_only_voter_is_dropped_after_a_failed_audit`
- `test_model_that_fails_every_audit_is_dropped_and_settles`
- `test_voter_with_a_stored_failed_audit_is_dropped_by_the_next_leader`

The last two replace tests that asserted one remaining voter. The simulation now requires the drop without an exception.
