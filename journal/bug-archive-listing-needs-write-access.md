# A restore cannot read an archive of 0.3.0 with read-only keys

A restore with read-only keys refuses an archive bucket that 0.3.0 wrote last. Create the empty object `PREFIX/zz-end-of-listing`
instead of passing `--skip-archive-check`.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

A rehearsal had its own archive bucket, and read access to the original's. It failed with `AccessDenied` for a PUT. It succeeded with
0.3.0, and with an archive that already had that object.

## Cause

`storage/s3_listing.py` writes `END_KEY` if no key follows the listed directory.

## Fix

None yet.

## Cost

None.

## Tests

- `tests/storage/test_s3_listings.py::test_archive_without_the_end_key_is_listed_with_read_only_credentials`
