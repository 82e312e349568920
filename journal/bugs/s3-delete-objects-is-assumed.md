# A cluster starts on a service without DeleteObjects, and ingest fails

Some S3-compatible services delete only single objects. Every write then failed, because the check of versioning deletes its probe.

Status: fixed.

- **Found by:** a test with the deviations that users report of such services.
- **How it showed:** against a mock that answers DeleteObjects with `NotImplemented`.
- **Cause:** obstore deletes in bulk by default.
- **Fix:** [one DELETE for each key](../decisions/bucket-features.md). The mock of every test now refuses DeleteObjects.
- **Tests:** `tests/storage/bucket/test_features.py::test_keys_are_deleted_without_delete_objects`.
