# A cluster that has lost its state and its archive may delete the records of a node that starts late

With the replicated store, if the members' disks and the ledger archive are all lost, and the empty cluster ingests before a surviving node starts, that node's old records may be deleted.

Status: open.

## Found by

The independent test of the identity and sweep fixes, as a lead. It was shown on the leader's state machine, not on real processes.

## How it showed

An empty state with a new archive issues the attempt ids of the lost cluster again, and does not list them as unread data.

## Cause

That of [the same bug with a bucket](bug-sweep-ingest-during-first-listing.md).

## Fix

None was built. Removing the condition on the bucket from that fix should suffice. That changes the object keys of every new cluster, and
there was no time left to run all system tests with it. Start every surviving node before any client ingests.

## Cost

None.

## Tests

- tests/control/test_skipped_attempts.py::test_empty_state_with_a_new_archive_does_not_issue_the_ids_of_a_lost_cluster
