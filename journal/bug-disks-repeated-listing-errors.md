# Two failed S3 listings in a row hide files of the archive or owner records

If S3 answers two consecutive listings with an error document under status 200, that directory of the ledger archive, or the list of prefix
owners, counts as empty for one read.

Status: open.

## Found by

Reading, during the fix of [the listing of objects](bug-disks-listing-error-with-status-200.md).

## How it showed

Only against a mock of S3, at the level of one listing. No effect on a running cluster was looked for.

## Cause

obstore parses an error document as an empty last page, and does not expose the document.

## Fix

None for repeated errors. A second request covers a single one. The probe object that validates the listing of objects does not fit here: the
archive may be versioned, and a search for archives and prefixes must not write to those of other clusters. A complete fix needs obstore to check
the root element, or another S3 client with all four sources of credentials.

## Cost

None.

## Tests

tests/storage/test_s3_listings.py::test_error_document_is_not_an_empty_archive_directory, with two failures, is expected to fail.
