# An empty cluster deleted every record in the bucket if clients ingested during its first listing

After the loss of the data directory and the archive, a start at the same path swept the lost cluster's objects if ingests arrived before the bucket was listed.

Status: fixed.

## Found by

The independent test of the identity and sweep fixes. Release 0.3.0 has the bug too.

## How it showed

With eight producers and listings that took 5 s, 0 of 399 texts remained, and the cluster was `healthy`. Without producers, all were kept.

## Cause

The empty state issued attempt ids from 1 before a store had reported the highest one in the bucket, so the old objects counted as those of
closed attempts. [The skip to an id from the clock](sweep-later-records-of-one-node.md) applied only without an archive, but a new
archive proves nothing either.

## Fix

A cluster with a bucket also skips to the clock before its first attempt. The old objects are then unread data, and no key is reused.
Rejected: issuing no id until a listing has finished, which would block ingests for as long as that takes.

## Cost

The attempt ids in a new bucket prefix have 11 or 12 digits. The protection during the first listing assumes that the clock has not gone back,
and that the lost cluster used fewer than 1,000 ids a second on average. [The replicated store](sweep-late-disk-after-lost-archive.md) has the same rule.

## Tests

- tests/control/test_skipped_attempts.py::test_empty_state_with_a_new_archive_does_not_issue_the_ids_of_a_lost_cluster

This test starts no cluster. The finder's script, which does, passed in one run.
