# An unreadable segment of an unpromoted ensemble blocks purges

Status: open.

## Found by

The independent, model-run test of suspected bugs.

## How it shows

One segment of an unpromoted ensemble was damaged in the bucket. An erasure of that shard stayed `acknowledged` until the ensemble was deleted. The health reports `ensemble_failing`.

## Cause

Train jobs and resets both read the segment, so neither can remove the erased records.

## Attempts

The shard now gets a reset after 40 s, which [ends the same stall for a lost base](jobs-failing-shard-blocks-purges.md), but fails on the segment too.
The promoted ensemble has the same records, so the shard could be emptied and copied again. That is not built: copy jobs fill whole ensembles, and the leader
cannot yet tell a lost object from one whose stores will return.

## Tests

`tests/control/scheduling/test_stalled_erasures.py::test_unpromoted_shard_with_an_unreadable_segment_is_purged` is expected to fail.
