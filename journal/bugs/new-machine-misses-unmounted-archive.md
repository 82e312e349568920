# One new machine beside an unmounted archive founds its cluster again

Status: open.

## Found by

It remained after [the fix for used machines and for several members](unmounted-archive-founds-new-cluster.md).

## How it showed

A cluster of one machine is lost. Its replacement starts on empty disks while the archive's mount has failed, founds a cluster without the erasures, and accepts the records of a purged user.

## Cause

The machine has the same files as at a first deployment.

## Partial fix

A machine founds no cluster while [the deepest mount point](fstab-check-misjudges-mounts.md) at or above the archive's directory is in `/etc/fstab` or has an enabled systemd mount unit, and is not mounted. `--skip-archive-check` overrides that.

## What remains

A mount by a script, or on a container's host, leaves nothing that the process can read. Its disks, configuration, secrets and archive directory then have the same bytes as
at a first deployment, which must found the cluster, so no check can decide. A declaration at every first start would, and breaks every documented first deployment.
The clone check cannot help either, because its challenge goes to the same empty directory. A bucket has no such case: it is reachable with its files, or the start fails.

## Tests

- `tests/identity/test_undetected_histories.py::test_new_machine_founds_no_cluster_below_a_missing_mount_of_its_fstab`
- `tests/identity/test_undetected_histories.py::test_enabled_mount_unit_shows_a_missing_mount`
- `tests/identity/test_undetected_histories.py::test_new_machine_founds_no_cluster_beside_its_unmounted_archive`, which is expected to fail
