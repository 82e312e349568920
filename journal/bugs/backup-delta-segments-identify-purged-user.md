# The segments in a backup can identify a purged user

A backup of several ensembles, taken after a single purge, can show which shards were rewritten. Those can identify the user among candidate ids.

Status: fixed.

## Found by

The independent check of the fixes of the leader and of plug-ins. It is the rest of `bug-backup-identifies-purged-users.md`.

## How it showed

With four ensembles of 32 shards, a small ingest and one erasure, the backup alone gave that id among 50,000 candidates.

## Cause

A purge merges the delta segment, so the user's shards are the only ones without one. The backup keeps that layout, and placement
is a public hash.

## Fix

A backup writes every segment again, in a layout that depends only on the shard's remaining records (`CanonicalSegmentWriter`). The format is
unchanged. Merging only the delta segments would not do: a purge also joins small neighboring segments and splits large ones.

## Cost

The gateway decodes and encodes every record of a backup, where it copied the segments' bytes. For 200,000 short records that took
0.09 s of CPU instead of 0.01 s. Earlier backups keep their layout.

## Tests

- `tests/cluster/test_backup_privacy.py::test_delta_segments_in_a_backup_do_not_identify_the_shard_of_a_purged_user`
- `tests/training/test_backup_layout.py::test_layout_does_not_show_whether_the_shard_was_purged`
