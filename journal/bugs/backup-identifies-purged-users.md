# A backup identifies purged users without the secrets

Each shard in a backup stated the sequence of its last train job. With several ensembles, the shards that shared a sequence identified the user whose erasure had retrained them.

Status: fixed.

## Found by

The independent test of the security guards, run by a model.

## How it showed

With four ensembles of 32 to 48 shards, 4 of 5 users who had been erased one at a time were each the only match among 50,000 candidates.

## Cause

Placement is a public hash, and the copy kept `trained_sequence`, and the `erasure_sequence` of its manifest and model. The model's `batch_number` links the same shards
if a small ingest falls between two erasures.

## Fix

If no erasure is pending for a shard, its copy in a backup states the sequence at which the copy was taken, as a train job without a match would. A model that was trained on all
of the copy's records gets that moment's batch number too. The format is unchanged.

Encrypting the archives was rejected: `expunge backup` verifies them on a machine that has only a token.

A shard that awaits a retrain during the backup has no model, which is [another bug](backup-identifies-untrained-erasure.md).
Comparing two backups shows who is missing from the later one in any case.

## Cost

None at run time. After a restore, a shard's `erasure_sequence` is that of the backup, not that of its last job. Earlier backups keep their counters.

## Tests

`tests/cluster/test_backup_privacy.py::test_counters_in_a_backup_do_not_link_the_shards_of_a_purged_user`
