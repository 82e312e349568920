# Another program's key in the S3 prefix stops ingest

If the S3 `prefix` also holds a key such as `logs//a.txt`, ingest gets 503. With an empty prefix, that can be any key of the bucket.
Move other programs' objects out of the prefix before you upgrade from 0.3.0.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

With Garage and `prefix = ""`, 0.3.0 ingested and purged. After the upgrade, every ingest failed with "contained empty path segment".
With the key `logs/a.txt`, both releases worked.

## Cause

`storage/s3_listing.py` lists the configured prefix beyond the requested directory, and obstore rejects a page with any key that it cannot
parse. The ownership check before writes and deletions needs such a listing.

## Fix

None yet.

## Cost

None.

## Tests

- `tests/storage/test_s3_listings.py::test_owners_are_listed_beside_a_foreign_key_with_an_empty_segment`
