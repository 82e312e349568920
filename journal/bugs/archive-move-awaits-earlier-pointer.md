# A move of the archive stops acknowledgments because of an earlier rename

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fixes to moves of the archive.

## How it showed

The archive was renamed, which leaves no old location for a pointer. At a later, ordinary move, erasures stayed `queued` although that move had written its own pointer.

## Cause

A new move waited for the missing pointers of all earlier locations.

## Fix

A move starts no wait for a location that was already missing its pointer without one. Once a wait has started, it still lasts until every pointer is written or `--skip-archive-check` is given.

## Cost

The earlier location still has no pointer, and only the health says so.

## Tests

- `tests/identity/test_other_histories.py::test_move_awaits_no_pointer_that_was_already_missing`
