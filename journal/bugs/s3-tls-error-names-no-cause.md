# A failed connection to a bucket says only "error sending request"

An untrusted certificate, a wrong host name and a refused connection gave the same text, and a bucket had no setting for a private authority.

Status: fixed.

- **Found by:** a test of a deployment with a private authority.
- **How it showed:** the start failed with that text.
- **Cause:** obstore has the cause only in the debug dump that `translate_errors` removed.
- **Fix:** the message has the innermost cause of the dump, and a bucket's table takes `ca_file`.
- **Tests:** `tests/storage/bucket/test_features.py::test_private_authority_is_named_in_the_error_and_trusted_through_ca_file`.
