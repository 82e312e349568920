# Erased data outlives the purge in replicas, dead letters and backups

Status: open.

## Found by

The model-run review of the stated limits of 0.8.0.

## How it showed

- A replicated bucket's copy keeps purged records. Only versioning is refused, which replication needs on AWS but not on every service.
- A dead letter has its message's text, and no erasure reaches it.
- A failing backup deletes no older one, so erased users outlast `--keep-days`.
- A backup from before a retrain lacks the models of an erased user's shards. With several ensembles, that [can identify the user](backup-identifies-purged-users.md).
- The authority of workers' predictors derives from `tombstone_key`, so no rotation revokes it after a leak.

## Cause

Each was a choice of the design, which the manual or the journal admitted as a limit.

## Proposed fix

In that order: call GetBucketReplication, and treat a rule as versioning; write only the position by default; none, since the alternative deletes the last good backup; a keyed placement; derive the authority from a secret that rotates.

No fix was attempted. The last three have no test. The first two were examined:

- The manual promises that a dead letter keeps its key, value and headers (KF5), so that an operator can correct an erasure after its source has expired. Omitting them breaks that promise. Removing them later is
  impossible for a consumer: Kafka deletes only a prefix of a partition, and an unparsable message names no user. The source topic holds the same bytes.
- obstore signs only requests for objects, and does not expose the credentials that it has obtained, so GetBucketReplication needs a second S3 client and a further permission. A rule also does not tell whether deletions
  are replicated, and a copy that a tool such as `rclone` makes has no rule. AWS and MinIO replicate only versioned buckets, which are refused.

## Tests

- `tests/storage/bucket/test_bucket_replication.py::test_no_deletion_is_confirmed_in_a_replicated_bucket`
- `tests/consumer/test_dead_letter_content.py::test_dead_letter_holds_no_text_by_default`
