# `15035550143` is stored after `+15035550143` was erased

Each counts as the other's damaged spelling, but a tombstone suppressed only one.

Status: fixed.

## Found by

The manual stated it as a limit. The independent, model-run test of files and ids reproduced it.

## How it showed

The late record was stored and trained on, and `check-ids` exited with 0.

## Cause

Ingest looked up only the tombstone of the id itself.

## Fix

Without `verbatim_ids`, a gateway refuses a record whose user has no tombstone while the other sign or another sigma has one. `import` asks for that while it validates, so the row can go to the rejects file.

Suppressing the record was rejected: among numeric ids it may be another user's, and would be lost without an error.

## Cost

A gateway reads the stored signs at most once a second while it gets numeric ids. Only ids whose other sign has been stored cost a call to the leader and a lookup. So an erasure of a sign that the
cluster has never stored refuses nothing. That erasure matches no record, which `erase` reports with exit status 3.
After a recovery, both signs count as stored until the scan of the ids has finished, which the first numeric ingest starts.

## Tests

- `tests/system/test_other_spellings.py::test_other_spelling_is_not_stored_after_an_erasure`
