# On a bucket that lists out of order, the archive's listing omits keys

The ledger archive could lack entries without an error, so an erased user could return after a restore (P2).

Status: fixed.

- **Found by:** a test with the deviations that users report of S3-compatible services.
- **How it showed:** against a mock, a listing had 1,312 of 2,500 keys.
- **Cause:** `s3_listing.py` takes a page without a later key for the end of the listing.
- **Fix:** [every page is checked for its order, and a start checks each assumed feature](../decisions/bucket-features.md).
- **Tests:** `tests/storage/bucket/test_features.py::test_listing_fails_instead_of_omitting_keys`.
