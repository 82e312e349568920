# `archive_pointer_missing` disappears during each attempt to write the pointer

Status: fixed.

## Found by

A model-run check of the upgrade of a cluster whose archive was renamed under 0.8.0.

## How it showed

Every 10 s, the leader tries again. On a real node, the health was `healthy` for 0.1 s of such an attempt. With an endpoint that does not answer, an attempt lasts until its timeout.

The problem itself is true for that cluster, although 0.8.0 did not report it: the previous location has no pointer. One start with `--skip-archive-check` ends it, as the changelog says.

## Cause

`record_archive` emptied `pointer_errors` before the attempts.

## Fix

It replaces them after the attempts.

## Cost

None.

## Tests

- `tests/services/store/test_archive_moves.py::test_missing_pointer_is_reported_during_each_further_attempt`
