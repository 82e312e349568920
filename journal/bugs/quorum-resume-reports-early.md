# `quorum resume` reports success two minutes before it takes effect

Status: fixed. No release has the bug.

## Found by

The independent, model-run test of the fix for [restarted grantors](serving-restarted-grantors.md).

## How it showed

Three nodes were stopped one at a time, and two were started. The command printed that the disks were current and exited with 0, and the first prediction came 117 s later.

## Cause

A member whose last stop has a witness defers the declaration until that witness answers or its record expires. The reply did not say so.

## Fix

The reply has the remaining seconds. The command prints them, and repeats the request until no member defers it. The wait itself stays: it is the cost of that fix.

## Tests

- `tests/cluster/test_clean_stops.py::test_resume_returns_only_once_a_deferred_declaration_is_in_effect`
