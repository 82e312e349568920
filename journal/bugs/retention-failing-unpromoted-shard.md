# A failing shard of an unpromoted ensemble keeps expired records

While the training of an unpromoted shard fails, its segments, checkpoints and model keep the records that have expired (RE22).

Status: fixed.

## Found by

A reading of the code, confirmed by a test of the leader.

## How it showed

With train jobs that raise an error or crash their trainer, no shard of the unpromoted ensemble had applied the cutoff after 90 s.

## Cause

Only a train job applied a cutoff. The reset that replaces a failing train job was due only for erasures, and kept expired records.

## Fix

A pending expiry also makes a reset due, and a reset removes expired and superseded records.

## Cost

A failing unpromoted shard loses its model at the next cutoff, as it does at an erasure. A job's snapshot has the new field
`is_reset`. A promoted shard whose training fails applies a cutoff only after its repair, or once it has left the vote.

## Tests

- `tests/control/test_retention.py::test_unpromoted_shard_whose_training_fails_applies_the_cutoff`
- `tests/training/test_obsolete_records.py::test_reset_removes_expired_records_and_checkpoints`
