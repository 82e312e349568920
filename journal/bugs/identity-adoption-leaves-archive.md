# `adopt-prefix` transferred the records, and not their erasures

A lost S3 cluster that was recovered on other hosts with `adopt-prefix` and `restore --from-disks` did not read its intact archive, so erased users returned.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

After the restore, an acknowledged erasure was 404.

## Cause

Without a disk or a backup, nothing names the archive, and its owner record had the old addresses.

## Fix

`adopt-prefix` is the operator's statement that this is the same cluster, so it now also writes the new location into the archive of the
prefix's previous owner. It does that first, so that a repetition after a crash still finds the archive. If an archive is configured and
none is found, it refuses, unless the data directory already references the prefix, and so names the archive itself.

## Cost

`adopt-prefix` has the flag `--skip-archive-check`, for a lost archive.

## Tests

- tests/system/test_cluster_identity.py::test_adoption_of_a_prefix_transfers_the_archive
