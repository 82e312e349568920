# `ensemble delete` deletes the only copy of records that the promoted ensemble has lost

Status: open.

## Found by

The independent, model-run test that found [a drain hiding `objects_lost`](drain-hides-lost-objects.md).

## How it showed

Every copy of a promoted segment was deleted, which exceeds the assumed faults, and the stores reported that loss. `expunge ensemble delete next` exited 0.
Of 60 sampled users, all had a copy before it, and 2 had none afterwards. The command's help said "The others keep all records".

## Cause

Only [the automatic rebuild](rebuild-deletes-only-copy.md) considers a reported loss in the promoted ensemble.

## Why it is open

A refusal was considered, and not written. If both ensembles have lost a segment, the unpromoted one blocks purges, and the leader does not rebuild it. Without a backup, its deletion is the only way to let
those purges finish. Promoting it would only exchange the roles, so a refusal would keep erased users' records for ever. A fix needs a flag with which the operator accepts the loss, or a copy of the surviving records into the promoted ensemble.

The health no longer advises the deletion, and the command's help and the runbook state the risk.

## Tests

- `tests/control/status/test_promoted_loss.py::test_deletion_keeps_the_only_copy_of_lost_records`, an expected failure
