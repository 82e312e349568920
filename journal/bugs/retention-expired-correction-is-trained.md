# A served model learns a correction that ingest reported as expired

After the cutoff advances, a shard that has yet to apply it stores and learns a new correction that is dated before the cutoff, although
ingest counts it as `expired` (RE22). The record leaves the model and the disks when that shard applies the cutoff.

Status: fixed.

## Found by

The independent test of the core.

## How it showed

While the expiry of shard 0 ran, an ingest for shard 3 answered `expired: 1`. That shard's `record_count` then rose from 1 to 2, and its served
digest changed. With `revision` 0, neither changed.

## Cause

`encode_batch` keeps the whole of an expired record with a revision above 0, so that a job can create its marker. A train job filtered
its batches by the shard's cutoff, which `create_snapshot` gives it, and not by the cutoff of the ingest.

## Fix

The leader stores the cutoff that it gave an ingest in `Batch.cutoff_day`. `ShardReader` creates the markers of a batch, and then removes its
rows that are dated before that cutoff. The correction still supersedes earlier revisions, and reaches no segment or model.

Advancing the cutoff of the affected shards at once was considered, and not built. One import could then retrain every shard at the same time,
and it would not cover a cutoff that ingest applies before the ledger archive has it.

## Cost

One optional integer in each uncompacted batch's record, in the control state and in requests. A batch that an earlier release committed
lacks it, so its expired corrections remain until their shards apply the cutoff.

## Tests

- `tests/system/test_expired_corrections.py`
- `tests/training/test_obsolete_records.py`
