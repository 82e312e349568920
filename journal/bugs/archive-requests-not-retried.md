# A throttled bucket archive stops acknowledgments, starts and recoveries

Status: fixed.

## Found by

The independent, model-run test of buckets, with a proxy that answers a random share of the archive's requests with 503 `SlowDown`.

## How it showed

At 20%, no erasure was acknowledged in 25 s. At 10%, a restarted cluster served nothing for 60 s. At 2%, a recovery on empty disks had no leader after 90 s.

## Cause

The archive's client had retries turned off, because "the callers retry". They do, but they repeat the whole operation: one error discards the open archive, opening it takes dozens of requests in a row, and a recovery
took 3,047. The tolerated share of errors therefore fell as the archive grew.

## Fix

obstore retries each request with backoff for 5 s, and the callers repeat the operation as before. A repeated PUT is safe: a file's name determines its content, or its one writer sends the same bytes again.

obstore decides by the HTTP status, so the independent test of this fix still stopped acknowledgments with 20% of `400 RequestTimeout`. Those codes are now retried too.

The object store's 20 s were rejected. The leader reports an outage, and a start names its cause, only when a request has failed, and a start makes several in a row.

## Cost

An archive that refuses connections or answers only errors is reported with its error up to 5 s later. `archive_lagging` does not wait for that.

## Tests

- `tests/storage/archive/test_bucket_archive_errors.py::test_every_kind_of_request_is_retried_after_a_transient_error`
