# A refused clone starts after a short outage of the archive

Status: fixed.

## Found by

The independent, model-run test of the fixes to seats, claims and clones.

## How it showed

A clone had `identity_conflict` beside its running original. The archive's directory was absent for 10 s. The clone then led, and its trial erasure reached the original.

## Cause

[The check](clone-starts-beside-running-original.md) took any 7 s without an answer as proof that no leader runs, also after earlier answers. An absent directory lists as empty, and so had no answer.

## Fix

A missing answer counts only if a leader could have answered, and none has before. Every listing must have the challenge's own file, a stalled listing counts for at most 0.75 s of the timeout,
and a controller that has had an answer refuses until its process ends. The last also covers the original's failovers and restarts.

## Cost

If the original stops for good, its refused clone needs a restart, as the message says.
The answer is not stored, so a clone that restarts while its original has no leader starts, as any clone does then.

## Tests

- `tests/identity/test_clone_check.py`
- `tests/system/test_clones.py::test_clone_starts_only_once_its_original_has_stopped`
