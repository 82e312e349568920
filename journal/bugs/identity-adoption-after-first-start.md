# Under `up`, `adopt-prefix` for a lost cluster brought erased users back

A new directory of `up` must start once before `adopt-prefix`. It then kept the empty archive of that start, and ignored the adopted one.

Status: fixed.

## Found by

The independent test of the identity fixes.

## How it showed

After `adopt-prefix` and `restore --from-disks --allow-lost-ledger`, the cluster was `healthy`, the user of an acknowledged erasure was
exported, and the records of a purged user were accepted. The archive was intact.

## Cause

The adoption only rewrote the archive's owner. The search by location is skipped when the ledger names an archive of the cluster's own.

## Fix

Under `up`, the adopted archive becomes the [successor](identity-replacement-renamed-to-lost-path.md) of the directory's other
archives, so a restore or a start reads both. The manual now names the first start, which it omitted.

Rejected: deleting the first start's archive, which the ledger requires and which may hold erasures.

## Cost

One more marker file for each adoption. `expunge node` is unchanged: it adopts before its first start, as the manual says. The other order
was not tried there.

## Tests

- tests/services/store/test_archive_ownership.py::test_directory_that_has_its_own_archive_reads_an_adopted_one

This test starts no cluster. The finder's script, which does, passed in one run.
