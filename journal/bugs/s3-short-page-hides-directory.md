# A short page and error documents hide a directory of a bucket

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

On a mock only. The listing of a directory gets an error document with status 200. That of its parent gets a short page, and another such document. The directory, which can be part of the archive, counts as empty.

## Cause

`_is_absent` takes any listing that does not end on a full page for complete. [obstore does not expose the document](s3-foreign-key-fails-listings.md).

## Proposed fix

Accept the parent's entries only if one follows the directory, and otherwise list up to the end key. That needs permission to write in more cases.

No fix was attempted, for lack of time.

## Tests

- `tests/storage/bucket/test_short_listing_page.py::test_directory_after_a_short_page_is_not_reported_as_empty`
