# One start without the data disk applied an unconfirmed retention limit

A cluster had a `max_age_days` that nobody had confirmed. One start without its disks, and one ingest, deleted every older record for ever.

Status: fixed.

## Found by

The independent test of the fixes of restore, disks and retention. Release 0.3.0 has it too.

## How it showed

Once the only node's disk was mounted again, 0 of its 100 records remained.

## Cause

A cluster whose `last_batch_number` is 0 counts as new, and accepts any limit and clock. A state that was recovered from the archive alone had 0 too.
Its cutoff reached the archive, and the real disk applied it.

## Fix

A start that recovers such a state sets the number to 1 and drops the accepted limit, much as a restore does. That covers a rollback to a snapshot of
the empty cluster too. Rejected: deciding by the archive's `change_number`, which may lag an ingest, and which an unread archive does not give.

## Cost

Such a cluster needs `confirm-retention`, even if it never had a record, or its limit was confirmed in the lost state.

## Tests

- tests/control/test_retention.py::test_start_that_has_lost_every_record_does_not_confirm_the_limit

The finder's script, on real processes, now keeps 100 of 100 records.
