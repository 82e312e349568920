# The last voter keeps voting after a failed audit

A shard that fails its audit keeps voting until it is retrained, if no other shard votes.

Status: open.

## Found by

The [fix for failed audits at the floor](bug-audit-failed-shard-keeps-voting.md), which leaves this case.

## How it showed

Only in the test below.

## Cause

Dropping that shard would stop predictions, and every audit of a nondeterministic plug-in fails.

## Fix

None yet. It must choose between two promises, or tell an erased record from nondeterminism.

## Cost

None yet.

## Tests

tests/control/test_audit_repair.py::test_only_voter_is_dropped_after_a_failed_audit is expected to fail.
