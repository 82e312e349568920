# A removed key file, or a line break in a key, crashes every controller

Status: fixed.

## Found by

The independent, model-run tests of buckets and of guards.

## How it showed

After a move of the archive away from a bucket, with that bucket's `credentials_file` deleted, every controller exited with `InvalidInputError`, again and again. With a line break after `access_key_id`, they exited with
`RustPanic`, over 30 times in a minute. Neither erasures nor records were accepted, and the health said only `no_leader`.

## Cause

The controllers expect one kind of failure from the archive, `UnavailableError`. The ledger's record of the old archive keeps the path of the key file, whose absence raised another kind when the client was created.
And obstore panics if a credential cannot be put into a header, which `translate_errors` did not know.

## Fix

Every way in which credentials can be bad now fails the request, as an unavailable archive:

- A `credentials_file` or `ca_file` that cannot be loaded raises `MissingKeysError`, as missing static keys do, so `--skip-archive-check` applies.
- White space around a key in the file is ignored, since `echo` leaves it. Any other control character makes the file invalid, so a running node keeps the last valid one. A configuration with one is refused.
- A panic becomes an `S3Error`. That covers the credentials of roles, which obstore fetches itself. PyO3 exports neither class of panic, so they are recognized by name.

## Cost

None measured.

## Tests

- `tests/storage/archive/test_bucket_archive_errors.py`. Each test fails without the fix.
