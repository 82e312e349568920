# Another program's key in the S3 prefix stops ingest

If the S3 `prefix` also held a key such as `logs//a.txt`, ingest got 503. With an empty prefix, that could be any key of the bucket.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

With Garage and `prefix = ""`, 0.3.0 ingested and purged. After the upgrade, every ingest failed with "contained empty path segment".
With the key `logs/a.txt`, both releases worked.

## Cause

`storage/s3_listing.py` lists the configured prefix beyond the requested directory, and obstore rejects a page with any key that it cannot
parse. The ownership check before writes and deletions needs such a listing.

## Fix

A listing stays within its directory. It is repeated from the key before its last until a reply has that last key and no later one, which an error
document cannot imitate. An empty directory is confirmed by the entries of its nearest ancestor that has any. The listing beyond the directory
remains for the cases that these leave open: an empty prefix, error documents, and a service that still lists an emptied directory.

Rejected: checking `ListBucketResult` in the raw reply. obstore exposes neither the reply nor its credentials, and signs no query parameters.

## Cost

Two requests instead of one, and one more for each empty ancestor. Confirming that a top-level directory is absent reads all top-level entries
of the prefix, and fails if one of them is named `.` or has a control character. The entries of an ancestor count as complete unless they end
on a full page, so a short page and two error documents in one listing could still hide a directory. [That fix](s3-short-page-hides-directory.md) has replaced these rules.

## Tests

- `tests/storage/test_s3_listings.py::test_owners_are_listed_beside_a_foreign_key_with_an_empty_segment`
