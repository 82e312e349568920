# `helm upgrade` stops a pod while another is down

Status: fixed.

## Found by

The independent, model-run test of membership, with Helm 4.2 and the API server and controllers of Kubernetes 1.34.

## How it showed

Pod 0 of three was unready, and the controller deleted pod 2 at once. No predictor answered for the 60 s watched.

## Cause

With `podManagementPolicy: Parallel`, the controller does not wait for lower ordinals.

## Fix

An upgrade that changes the pods, and every rollback, first waits until all nodes but the last are up and complete. The controller replaces the last one first, so its own
fault does not count. The chart also sets `maxUnavailable: 1`, which covers a failure during the update where Kubernetes has that feature. That part was not run.

## Rejected options

`OrderedReady` cannot found a cluster, and the field is immutable. `OnDelete` would leave each update to the operator. A `preStop` hook ends with the grace period.

## Cost

An upgrade that repairs several pods needs `--no-hooks`.

## Tests

- `tests/cli/test_drain.py::test_rollout_starts_only_while_all_pods_before_the_last_are_complete`
- `tests/deploy/test_helm_chart.py::test_checksum_that_selects_the_upgrade_hook_changes_exactly_with_the_pods`
- `tests/deploy/test_drain.py::test_rollout_hook_drains_the_joined_nodes_beyond_the_count`
