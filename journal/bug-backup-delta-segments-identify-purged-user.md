# The segments in a backup can identify a purged user

A backup of several ensembles, taken after a single purge, can show which shards were rewritten. Those can identify the user among candidate ids.

Status: open.

## Found by

The independent check of the fixes of the leader and of plug-ins. It is the rest of `bug-backup-identifies-purged-users.md`.

## How it showed

With four ensembles of 32 shards, a small ingest and one erasure, the backup alone gave that id among 50,000 candidates.

## Cause

A purge merges the delta segment, so the user's shards are the only ones without one. The backup keeps that layout, and placement
is a public hash.

## Fix

None was attempted. The backup would have to merge every delta segment, which changes how it copies records.

## Tests

- `tests/cluster/test_backup_privacy.py::test_delta_segments_in_a_backup_do_not_identify_the_shard_of_a_purged_user`
