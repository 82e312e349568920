# Behind a symbolic link, empty disks take the archive and not the bucket prefix

With S3, if the link of `up` gets a new target after a disk loss, the cluster keeps its erasures and starts a new prefix. Its records count as
lost, and purges do not reach them (P8).

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

After the `remove-node` that the status gave, an erasure was `purged` while the old prefix had the text of the user. Only a warning in the log named that
prefix. With the same target emptied, the cluster asked for `restore --from-disks`, which keeps the records.

## Cause

`claim_lost_archive` transfers only the archive. `bind_prefix` has already created a prefix for the new path.

## Fix

With S3, the start is refused, and names `adopt-prefix`, which transfers both. A prefix is never transferred without the operator, because the
new owner sweeps it.

## Cost

The first start of such a directory, which `adopt-prefix` needs, takes `--skip-archive-check`.

## Tests

- tests/system/test_link_with_bucket.py::test_empty_directory_that_takes_the_archive_takes_the_bucket_prefix
