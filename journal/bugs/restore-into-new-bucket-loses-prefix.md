# An upgraded cluster that is restored into a new bucket loses its prefix

Status: fixed.

## Found by

The independent, model-run test of restores.

## How it showed

No empty node could join. A later restore onto empty disks omitted the bucket's records, and an erasure was `purged` while the old prefix held its text.

## Cause

The disks kept the prefix name of 0.7.0, and nothing wrote its link into the new bucket. Empty disks then took the name of a new cluster.

## Fix

Without a link, empty disks take the prefix whose claim names their cluster id. Every writer stores that claim before its first object, so the buckets that 0.8.0 has filled need no repair.
If 0.8.0 has already used two prefixes, the operator chooses one and deletes the other.

Rejected: writing the link at each start, which does not help once the disks are lost.

## Cost

A first start makes one more listing.

## Tests

`tests/cluster/test_bucket_prefix.py::test_empty_disks_find_the_old_prefix_in_a_bucket_that_was_filled_by_a_restore`
