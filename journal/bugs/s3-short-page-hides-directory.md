# A short page and error documents hide a directory of a bucket

Status: fixed.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

On a mock only. The listing of a directory gets an error document with status 200. That of its parent gets a short page, and another such document. The directory, which can be part of the archive, counts as empty.

## Cause

`_is_absent` took any listing that does not end on a full page for complete. [obstore does not expose the document](s3-foreign-key-fails-listings.md).
The rule for a directory with keys had the same hole: a short page that ends with the last known key, and an error document for its continuation, hid the later keys.

## Fix

A listing ends only at a key after the directory, which no error document can imitate. It looks in the parent first, then in the whole prefix, and then writes the end key.

That left the old rules in two cases: the bucket refuses the end key, or the page has a key that obstore rejects. I held that a fix needed the raw reply from obstore.
It needs only [a signed URL](s3-rules-keep-or-delete-objects.md). In those cases the directory is now listed again with aiohttp, and each reply must be a `ListBucketResult`. The old rules are deleted.

Using that for every listing would remove the end key too. But each distinct query needs its own signer, which takes 20 ms and fetches a role's credentials again.

## Cost

A listing can return up to 1,000 keys of later directories, and most prefixes get the end key. An acknowledgment waits for one listing, that of the claims, which now takes one request instead of two.
On a loopback mock, its median of 200 was 1.5 ms in three runs, and 2.4, 2.9 and 3.4 ms before.

## Tests

- `tests/storage/bucket/test_short_listing_page.py::test_directory_after_a_short_page_is_not_reported_as_empty`
- `tests/storage/bucket/test_short_listing_page.py::test_short_pages_and_error_documents_hide_no_key`
- `tests/storage/bucket/test_short_listing_page.py::test_short_page_hides_no_directory_from_read_only_credentials`
- `tests/storage/bucket/test_short_listing_page.py::test_no_error_documents_hide_a_key_without_the_end_key`
- `tests/storage/bucket/test_short_listing_page.py::test_garage_accepts_the_signature_of_each_page`
