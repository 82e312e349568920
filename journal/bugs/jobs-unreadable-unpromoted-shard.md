# An unreadable segment of an unpromoted ensemble blocks purges

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

One segment of an unpromoted ensemble was damaged in the bucket. An erasure of that shard stayed `acknowledged` until the ensemble was deleted. The health reported `ensemble_failing`.
[A build that does not fit](store-full-space-stops-purges.md) blocked purges in the same way, with its batches.

## Cause

Train jobs and resets both read the segment, so neither could remove the erased records. A reset after 40 s [had ended the same stall for a lost base](jobs-failing-shard-blocks-purges.md) only.

## Fix

The promoted ensemble has the same records, so the leader builds the failing one again, as it does one that lags (`control/erasure/blocked_purges.py`). That takes a shard that delays a purge, and either
three failed rewrites over 60 s, or one failed rewrite and the stores' report of a lost object of that shard.

An outage must not cost an ensemble, so each of these restarts the count: a store that does not poll or [has just begun to drain](drain-blocks-rebuild-and-purge.md), a reported failure of the bucket or of a peer, and an unavailable object in a promoted shard's job.
It may have the only copy of some records, so it is kept while the promoted ensemble awaits its copies, and [until every promoted shard has been read](rebuild-deletes-only-copy.md).

Rejected: emptying and copying the one shard. Copy jobs fill whole ensembles, and a shard of another layout has records of every promoted shard, so they would read as much.

## Cost

- The ensemble is `building` again, and can be neither queried nor promoted until it is retrained.
- A build that does not fit starts again for each purge that it blocks, which then takes about 2 minutes, until the operator deletes it or adds space.
- A bucket that fails the reads of one object with an error looks like an outage, and still needs the operator. The health reports `bucket_failing`.

## Tests

In `tests/control/scheduling/test_stalled_erasures.py`:

- `test_unpromoted_shard_with_an_unreadable_segment_is_purged`. As an expected failure it had no polls of the stores, which is an outage. It now has them, and shorter limits.
- `test_build_without_space_starts_again_when_its_batches_delay_a_purge`
- `test_unpromoted_ensemble_is_kept_while_the_stores_report_a_fault`
