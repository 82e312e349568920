# A rehearsal on removed machines took over production's bucket prefix and archive

A restore was rehearsed on two machines that had left the cluster. With S3 it deleted all of production's records, and otherwise its trial erasures reached production.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

Two of five nodes were removed, and a backup was restored on them and on one new machine. Production then exported 0 of 500 records, and
was `healthy`. With the replicated store, a trial erasure of 100 users was applied by production's next leader.

## Cause

Any cluster whose `nodes` had two addresses of an owner record owned that prefix or archive. The record held the `nodes` with which some
process had started, so it listed removed machines for ever.

## Fix

The record now holds the quorum's members and its generation, and the leader rewrites it after each change. Ownership needs an id and
that location (`storage/owner.py`). Disks without an id get a prefix only from running peers, or if their `nodes` has every recorded
address. With most of them, the start is refused and names `adopt-prefix`. They get an archive if they have most of its recorded quorum,
in which case the original cannot run. An archive whose record an earlier release wrote is then only read, since that record may be old.
So is one of `up` at the same path on another machine.

I rejected a new random cluster id in every format. The archive already had one: its marker, which the ledger and every backup of 0.3.0
name. The prefix has its name in `bucket.json`, and a random id that each `adopt-prefix` replaces. A random prefix name would need the
founding nodes to agree before any process starts. I also rejected probing whether the recorded owner runs, because a stopped cluster
looks like a lost one.

Two cases cannot be told from the original, and still own its archive: a copy at the very addresses of its quorum, and a copied directory
of `up` at the same path on another machine that shares the archive. The second is also what a replaced container looks like.

## Cost

With S3, a restore onto empty disks at most, but not all, of the old addresses needs `adopt-prefix`. The leader reads the owner records
once a minute. The records have four new optional fields.

Empty disks of `up` at the same path under another host name now write an archive of their own. Like any copy's, the original's backups do
not find it when they are restored at another path.

## Tests

- tests/system/test_cluster_identity.py::test_rehearsal_on_two_replaced_machines_gets_its_own_prefix_and_archive
- tests/cluster/test_bucket_binding.py::test_empty_disks_at_most_of_the_addresses_need_an_adoption
- tests/services/store/test_archive_ownership.py::test_rehearsal_on_most_addresses_of_a_released_record_only_reads_that_archive
