# The report omits a deadline miss if the archive fails during an acknowledgment

If an outage of the ledger archive starts between the two writes of an acknowledgment, `acknowledged_at` precedes the outage, although the
erasure stays `queued` until it ends. `report` then lists no deadline miss. The erasure is enforced from the stated time on.

Status: open.

## Found by

The independent check of the durable states of erasures.

## How it showed

With a deadline of 8 s, an erasure was `queued` for 13 s, and the health had `deadline_missed`. After the outage, the report had no miss, and
gave 0.02 s as the worst time. An outage that started before the erasure was reported as a miss.

## Cause

`acknowledged_at` is the time of step 1 in `control/erasures.py`, and `privacy/reports.py` computes the misses from it. Only the health uses
the time of step 3. This is a cost of [the durable states](bug-rollback-changes-acknowledged-at.md) that the manual does not state.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_pending_states.py::test_report_lists_an_erasure_that_was_queued_after_its_deadline
