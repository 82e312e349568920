# `ensemble delete` deletes the only copy of records that the promoted ensemble has lost

Status: open while the loss is not reported, as after a restart, and fixed otherwise.

## Found by

The independent, model-run test that found [a drain hiding `objects_lost`](drain-hides-lost-objects.md).

## How it showed

Every copy of a promoted segment was deleted, which exceeds the assumed faults, and the stores reported that loss. `expunge ensemble delete next` exited 0.
Of 60 sampled users, all had a copy before it, and 2 had none afterwards. The command's help said "The others keep all records".

## Cause

Only [the automatic rebuild](rebuild-deletes-only-copy.md) considers a reported loss in the promoted ensemble.

## Fix

The leader refuses the deletion while a store reports a loss in the promoted ensemble, unless the operator declares `--accept-loss`.
A refusal without that flag was rejected. If both ensembles have lost a segment and there is no backup, only the deletion lets purges finish.

## What remains

A loss that no read or scrub has found yet refuses nothing, and a store keeps its findings only in memory. The independent, model-run test of the fix restarted all nodes and repeated the command at once:
it exited 0 in two of two runs, and 52 of 200 users lost their last copy. The window was 1 to 2 s with deleted files. With damaged ones it lasts until the scrub reaches them again. A failover alone does not open it.

The deletion could first read every promoted record, as the automatic rebuild does. That was not tried, and would make each deletion as slow as a build.

## Cost

One appended field. A gateway of 0.8.0 refuses the parameter, and a leader of 0.8.0 deletes without it.

## Tests

- `tests/control/status/test_promoted_loss.py::test_deletion_keeps_the_only_copy_of_lost_records`
- `tests/control/status/test_promoted_loss.py::test_deletion_succeeds_with_an_accepted_loss_or_only_its_own`
- `tests/control/status/test_promoted_loss.py::test_deletion_keeps_the_only_copy_after_the_stores_have_restarted`, which is expected to fail
