# Two failed S3 listings in a row hid files of the archive or owner records

If S3 answered two consecutive listings with an error document under status 200, that directory of the ledger archive, or the list of prefix
owners, counted as empty for one read.

Status: fixed.

## Found by

Reading, during the fix of [the listing of objects](disks-listing-error-with-status-200.md).

## How it showed

Only against a mock of S3, at the level of one listing. No effect on a running cluster was looked for.

## Cause

obstore parses an error document as an empty last page, and does not expose the document.

## Fix

A listing starts at its directory, is not limited to it, and counts only once it has returned a later key (`storage/s3_listing.py`). If there is
none, the client writes the empty object `PREFIX/zz-end-of-listing` and lists again. That object belongs to no cluster, and is never deleted.

Rejected: a probe for each listing, because the archive may be versioned, and a search must not write into other clusters' prefixes. Also
rejected: a second S3 client, which would need all four sources of credentials.

## Cost

One request instead of two, but its last page may carry up to 1,000 other keys of `PREFIX`, which obstore must be able to parse. The first listing
of the last directory needs permission to write.

## Tests

- `tests/storage/test_s3_listings.py::test_error_document_is_not_an_empty_archive_directory`
- `tests/storage/test_s3_listings.py::test_repeated_error_documents_are_not_an_absent_owner_or_an_empty_prefix`
