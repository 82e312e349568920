# The check of `/etc/fstab` misjudges nested mounts and symbolic links

Status: fixed.

## Found by

The independent, model-run test of the fixes to seats, claims and clones.

## How it showed

No cluster could be founded on a mounted archive below an absent `nofail` disk, which cloud images have at `/mnt`. With the mount point below a symbolic link, a new machine
missed that its archive was not mounted, founded the cluster again, and accepted an erased user.

## Cause

[The check](new-machine-misses-unmounted-archive.md) refused for any absent ancestor, and compared the archive's resolved path with the unresolved paths of `/etc/fstab`.

## Fix

Both paths are resolved, and only the deepest mount point at or above the archive's directory decides.

## Cost

Resolving accesses each path of `/etc/fstab` that the kernel does not list under that name. An unrelated mount that is stalled, and is named through a symbolic link, delays the founding until it answers.

## Tests

- `tests/identity/test_undetected_histories.py::test_deepest_resolved_mount_point_decides`
