# One new machine beside an unmounted archive founds its cluster again

Status: open.

## Found by

It remained after [the fix for used machines and for several members](unmounted-archive-founds-new-cluster.md).

## How it showed

A cluster of one machine is lost. Its replacement starts on empty disks while the archive's mount has failed, founds a cluster without the erasures, and accepts the records of a purged user.

## Cause

The machine has the same files as at a first deployment.

## Proposed fix

Require a declaration at every first start. No check can do without one.

It was considered and not built, because it breaks every documented first deployment.

## Tests

- `tests/identity/test_undetected_histories.py::test_new_machine_founds_no_cluster_beside_its_unmounted_archive`
