# One version gives two scores after a rollback

If the archive had received no version since a snapshot, a rollback to it went unnoticed, and version numbers were used again.

Status: fixed.

## Found by

The guarantees listed it as a window. The independent test of the suspected bugs showed it on real processes.

## How it showed

The cluster was killed within 0.25 s after a snapshot, and rolled back. Its version fell, and the next number had another score than before.

## Cause

The archive learns a version after it is served: normally within 0.25 s, and in an outage not at all.

## Fix

Each start from rest skips 10,000,000 numbers beyond both the stored version and the last start's first version. It writes its own first
version to the archive's `reservations/` before it commits it, so one snapshot can start twice. The first start of an epoch skips nothing,
and so new and restored clusters keep their documented versions. A leader answers no standby before its first commit, because the standby
would otherwise take over without the skip.

Three places assumed consecutive numbers. The ledger now retains histories by their number of versions, since each start stores a short one.
Past catalogs are retained by count. A recovery no longer takes the archive's version for a lower bound of the commit number.

Rejected: serving a version only once it is archived, which would block fences during an outage; and a new epoch at each start, of which
there are only 8,191.

## Cost

- Versions jump at each start of the cluster, and when a restarted controller leads before it has seen another.
- A start needs to write to the archive, not only to read it.
- Numbers can still repeat if one outage of the archive spans 10,000,000 versions, or without an archive.
- After about 110,000 starts in one epoch, a start is refused until `restore --from-disks`. No test follows that advice.
- The simulations do not model the skip.

## Tests

- tests/system/test_version_reservations.py::test_versions_rise_when_one_snapshot_starts_twice_behind_a_lagging_archive
