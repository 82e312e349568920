# A running leader does not notice another writer in its archive

Status: open.

## Found by

The independent, model-run test of the operator's tools.

## How it showed

Two quorums of one incarnation wrote one archive. Both were `healthy`, and each served the users whom the other had erased. [Both known ways to get there](second-cluster-runs-on-one-archive.md) are closed, but [a clone](clone-starts-beside-running-original.md) is a third.

## Cause

`ArchiveSession` compares the archive's position with its own only when it opens the archive. Later it lists only the claims.

## Proposed fix

Read the position in a periodic check, and raise `RollbackSuspectedError` if it is ahead. That costs further listings.

No fix was attempted, for lack of time.

## Tests

- `tests/identity/test_undetected_histories.py::test_leader_stops_writing_an_archive_that_has_another_writer`
