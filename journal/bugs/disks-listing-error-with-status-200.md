# One failed S3 listing counted as an empty bucket

S3 answered a store's listing with an error document under status 200. Erasures became `purged` while the bucket kept the text.

Status: fixed.

## Found by

The independent test of operations, with a proxy in front of Garage. The AWS SDKs for Go, Ruby and Python all handle such replies.

## How it showed

A node restarted, and its first listing got `InternalError` with status 200. After an erasure of 40 users was `purged`, the bucket had the text
of 10 or more, until the next listing.

## Cause

obstore ignores the root element of the document, so an error is an empty last page. A store sweeps only the keys that it has listed or uploaded.

## Fix

obstore does not expose the document, so the listing is validated by its content. `Bucket.list_keys` writes an empty probe whose key sorts last,
lists, and deletes the probe. A listing without it is an error, on whichever page it ended. Restores and recoveries use the same method.

The archive and the owner records are also listed by callers that must not write there, and have
[another check](disks-repeated-listing-errors.md).

Rejected: requiring the referenced keys in the listing, because garbage can sort after all of them, and one lost object would block every purge.
A first version shared one blocking function between the archive and the owner records. It was dropped, because a thread cannot be cancelled while
the bucket stalls.

## Cost

One PUT and one DELETE for each listing of the objects, which therefore needs write permission.

## Tests

- tests/storage/test_s3_listings.py::test_error_document_is_not_an_empty_bucket
- tests/storage/test_s3_listings.py::test_error_document_hides_no_owner_and_no_objects_of_a_prefix
- tests/storage/test_s3_listings.py::test_error_document_is_not_an_empty_archive_directory
