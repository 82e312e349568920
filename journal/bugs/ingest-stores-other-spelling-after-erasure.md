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
After a recovery, the first numeric ingest starts the scan of the ids.

## Regressions of the fix

The independent, model-run test of the fixes of files and ids found the following.

- `/v1/ingest-rules` gave 503 while all of etcd was frozen. It now waits 1 s for the signs, and then lists both.
- For about 2 s after a recovery, gateways that had not finished the scan refused an id that the others accepted. A refusal now waits for the scan, and becomes a 503 after 10 s.

## Tests

- `tests/system/test_other_spellings.py::test_other_spelling_is_not_stored_after_an_erasure`
- `tests/services/test_damaged_id_check.py::test_every_sign_is_possible_while_the_metadata_store_is_frozen`
- `tests/services/test_damaged_id_check.py::test_refusal_after_a_recovery_waits_for_the_stored_signs`
