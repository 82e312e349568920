# `audit --ensemble` passes a build that has no model

The audit of an ensemble that has copied no record yet says that every shard passed.

Status: fixed.

## Found by

A lead of the independent test of the models, which the second test of the clients reproduced.

## How it showed

"Audit passed: 4 of 4", with exit 0.

## Cause

An empty shard passes without a job, and every shard of a new build is empty.

## Fix

The leader refuses the audit of an ensemble that is being built. I first committed this without running the simulations.
Their gateway took the refusal for a ticket and crashed, and now accepts it.

## Cost

None.

## Tests

- tests/system/test_ensemble_replies.py::test_audit_of_a_build_is_refused
