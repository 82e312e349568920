# After a change of its endpoint, the status advises deleting the current archive

If the bucket of the archive has several endpoints and the previous one stops answering, `archive_pointer_missing` calls the current archive
the previous one, and advises deleting it.

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

After the endpoint was renamed and its old address retired, the health stayed `degraded` across restarts. With one endpoint on each of three machines, the
problem appeared whenever the machine of the leader was down.

## Cause

`record_archive` takes every other endpoint for a predecessor that needs a pointer. `pointer_errors` names it without the endpoint, as the same
`s3://BUCKET/PREFIX` that the cluster still writes.

## Fix

The message names the endpoint that fails. If the bucket has the current one's name, it advises to delete nothing, and to bring the endpoint back or to start
once with `--skip-archive-check`. The problem itself stays: an endpoint that does not answer may have a separate bucket, which misleads a snapshot later.

## Cost

With one endpoint on each machine, the problem shows until the previous leader's machine is back.

## Tests

- tests/system/test_storage_identity_gaps.py::test_retired_alias_of_the_endpoint_does_not_advise_deleting_the_archive
