# A drain that never ends blocks the rebuild of an ensemble, and so a purge

Status: fixed. A regression of [the fix that protects the only copy](rebuild-deletes-only-copy.md), in no release.

## Found by

The independent, model-run test of that fix, as an unconfirmed lead.

## How it showed

One of four nodes was removed, and could not delete one immutable segment, so it kept draining. An unpromoted ensemble then lost a segment.
An erasure of that shard was still `acknowledged` after 400 s, with `ensemble_failing` and `node_draining`.

## Cause

A draining store counted as an outage for as long as it polled, because it may have the objects that the members report as lost.

## Fix

Each drain counts as an outage for 300 s. The read checks still precede the rebuild, so the members can read every record of the promoted ensemble by then.

## Cost

An unpromoted ensemble can be built again needlessly, if it blocks a purge while every copy of a segment is on nodes that have drained for over 300 s. A new leader restarts that time.

## Tests

- `tests/control/scheduling/test_rebuild_during_drain.py`
