# A cluster that had lost its state and its archive could delete the records of a node that started late

With the replicated store, if the members' disks and the ledger archive were all lost, and the empty cluster ingested before a surviving node started, that node's old records could be deleted.

Status: fixed.

## Found by

The independent test of the identity and sweep fixes, as a lead. It was shown on the leader's state machine, not on real processes.

## How it showed

An empty state with a new archive issues the attempt ids of the lost cluster again, and does not list them as unread data.

## Cause

That of [the same bug with a bucket](sweep-ingest-during-first-listing.md).

## Fix

Every leader of a state without a committed batch skips to an attempt id from the clock, with any object store. The earlier condition, that no id
had been used, also failed when one surviving disk had reported its ids and the leader then changed.

## Cost

The attempt ids of every new cluster have 11 or 12 digits. The protection assumes that the clock has not gone back, that the lost cluster used
fewer than 1,000 ids a second on average, and that the disk starts before 32 further ranges of ids have been skipped.

## Tests

- `tests/control/test_skipped_attempts.py::test_empty_state_with_a_new_archive_does_not_issue_the_ids_of_a_lost_cluster`
- `tests/control/test_skipped_attempts.py::test_report_of_one_surviving_disk_does_not_expose_the_ids_of_another_to_the_next_leader`
