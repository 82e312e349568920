# Behind a symbolic link, empty disks take the archive and not the bucket prefix

With S3, if the link of `up` gets a new target after a disk loss, the cluster keeps its erasures and starts a new prefix. Its records count as
lost, and purges do not reach them (P8). Run `expunge adopt-prefix` before any ingest.

Status: open.

## Found by

The independent test of copies and their storage.

## How it showed

After the `remove-node` that the status gave, an erasure was `purged` while the old prefix had the text of the user. Only a warning in the log named that
prefix. With the same target emptied, the cluster asked for `restore --from-disks`, which keeps the records.

## Cause

`claim_lost_archive` transfers only the archive. `bind_prefix` has already created a prefix for the new path.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_link_with_bucket.py::test_empty_directory_that_takes_the_archive_takes_the_bucket_prefix
