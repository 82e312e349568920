# A recovery forgets `finalize-upgrade`, and keeps ledger entries of the new format

A cluster was upgraded from 0.8.0, finalized, and erased a list of 4,096 or more users. After a restore of an earlier backup, or a return to an earlier disk snapshot, it had
cluster version 1 and offered a rollback, which then crashed. No release had this.

Status: fixed.

## Found by

The independent, model-run test of the faster admission and commits, in 4 of 4 runs. With a copy from after the finalization, the version stayed 2.

## How it showed

The status said that the upgrade could still be rolled back. 0.8.0 then started and reported `healthy`, but each leader crashed about 11 s into its term, when it scrubbed the
ledger. Audits got 409, and `backup` ended in a traceback. No erased user returned.

## Cause

A restore took the cluster version from the catalogs of the metadata, the disks and the backup, and an automatic recovery kept that of the old state. The ledger archive has no
catalog, but supplies every later entry, and [a long list is stored in format 2](../decisions/one-append.md).

## Fix

Both kinds of recovery take the highest version that any catalog has, or that any entry of any copy of the ledger requires. If an automatic recovery raises the version, it also
requests [the rewrite jobs of the finalization](purge-keeps-field-values.md) again, because their results were rolled back. A restore writes every segment anyway.

Entries are the only data of version 2 that can outlive every catalog of version 2. The parts of results, the seats' disks and the running removed nodes are keys of the control
state, and roll back with its catalog. The other uses of the version are messages and checks. Without a packed entry, the cluster therefore returns to version 1, and a rollback works.

0.8.0 itself still fails on an archive with a packed entry, without naming the release that it needs. The manual says to recover with the new release.

## Cost

One pass over the entries that the recovery has already read.

## Tests

- `tests/recovery/test_cluster_version.py::test_recovered_cluster_version_covers_the_formats_of_the_archived_entries`
