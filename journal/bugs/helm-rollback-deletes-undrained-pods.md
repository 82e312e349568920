# `helm rollback` after a growth deletes undrained pods, and a pending pod blocks every shrink

Status: fixed.

## Found by

The independent, model-run test of membership, with Helm 4.2 and the API server and controllers of Kubernetes 1.34.

## How it showed

Three nodes grew to six, and were rolled back with `whenScaled: Delete`. 174 to 441 of 3,000 records were gone.

After a growth whose pod stayed pending, the Job's `drain` failed with "no such node" until Helm timed out.

## Cause

The Job was only a hook of upgrades, and its nodes were fixed when the chart was rendered.

## Fix

Every revision has a hook for rollbacks. Both hooks run `expunge prepare-rollout`, which drains the nodes that the cluster has beyond the revision's count.

Helm runs the hooks of the target revision, so a revision of an earlier chart stays unprotected. The manual says so.

## Rejected options

Removing `whenScaled: Delete` would break existing values, and the rollback would still stop all copies of some objects.

## Cost

A rollback needs a leader, or `--no-hooks`. The output of `helm template` has the Job unless that flag is given.

## Tests

- `tests/deploy/test_helm_chart.py::test_every_revision_has_a_rollback_hook_that_drains_the_nodes_beyond_its_count`
- `tests/deploy/test_drain.py::test_rollout_hook_drains_the_joined_nodes_beyond_the_count`
