# A restore cannot read an archive of 0.3.0 with read-only keys

A restore with read-only keys refused an archive bucket that 0.3.0 wrote last.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

A rehearsal had its own archive bucket, and read access to the original's. It failed with `AccessDenied` for a PUT. It succeeded with
0.3.0, and with an archive that already had that object.

## Cause

`storage/s3_listing.py` writes `END_KEY` if no key follows the listed directory.

## Fix

[A listing stays within its directory](s3-foreign-key-fails-listings.md), and writes nothing unless the prefix is empty or S3 sends error documents.

## Cost

See that entry.

## Tests

- `tests/storage/test_s3_listings.py::test_archive_without_the_end_key_is_listed_with_read_only_credentials`
