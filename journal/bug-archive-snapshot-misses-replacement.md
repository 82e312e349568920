# A replaced cluster's snapshot misses the erasures of its replacement

After a cluster was replaced by a restore or a copy at another location, the original's snapshots serve the users whom the replacement has erased. So do its
backups, if the original ran after the replacement's first start or the two have different archive locations. Delete both after a replacement.

Status: open.

## Found by

A review of the rules by which a cluster finds its archive.

## How it showed

In the test below, disks that name the original's archive find none of the replacement's entries, and no error.

## Cause

Such a start is the same as that of an original after a rehearsal during its downtime.

## Fix

None is possible from that evidence, except a refusal that would let any such rehearsal stop production. A fix needs the operator to declare a
replacement when it is restored, so that the original's archive can point to it.

## Cost

`restore --include-archive ID` applies the replacement's erasures to the disks, or to a backup, if both archives have one location.

## Tests

- `tests/services/store/test_archive_of_copies.py::test_snapshot_of_a_replaced_cluster_gets_the_later_erasures_or_is_refused`
