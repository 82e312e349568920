# With empty disks and an unmounted archive, a restore lost the erasures

Status: fixed before its release.

## Found by

The [review of the changed fault tests](../decisions/fault-test-review.md), file by file. A port to the declared identity had dropped the assertion, and restoring it failed.

## How it showed

A cluster had its objects in a bucket, and its archive in a directory. Every disk was lost, and the archive was not mounted. `restore --from-disks --allow-lost-ledger` succeeded without
`--skip-archive-check` and created a new archive. A purged user's records were then accepted again.

## Cause

A restore demanded an archive only if a ledger or a backup recorded one, and empty disks record nothing. A plain start of those disks had the same gap: it founded an archive at the mount
point, which a later restore took for the real one.

## Fix

- A restore always has an earlier cluster as its source, so finding no archive is always an error. The condition on the ledger's commit number is deleted. The cost is that a backup of an old
  cluster without an archive needs the flag too. Such a cluster may have been upgraded since, and nothing in the backup shows it.
- A start founds no archive beside a bucket prefix on which a cluster has led.

Empty disks without a bucket and without their archive still look like a new cluster. They hold no record either.

## Tests

`tests/system/test_cluster_identity.py::test_replacement_elsewhere_has_the_archive_and_the_bucket_prefix`
