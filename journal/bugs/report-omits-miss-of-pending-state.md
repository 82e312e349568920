# The report omits a deadline miss if the archive fails during an acknowledgment

If an outage of the ledger archive started between the two writes of an acknowledgment, `acknowledged_at` preceded the outage, although the
erasure stayed `queued` until it ended. `report` then listed no deadline miss.

Status: fixed.

## Found by

The independent check of the durable states of erasures.

## How it showed

With a deadline of 8 s, an erasure was `queued` for 13 s, and the health had `deadline_missed`. After the outage, the report had no miss, and
gave 0.02 s as the worst time. An outage that started before the erasure was reported as a miss.

## Cause

`acknowledged_at` is the time of step 1 in `control/erasures.py`, and `privacy/reports.py` computes the misses from it. Only the health uses
the time of step 3. This is a cost of [the durable states](rollback-changes-acknowledged-at.md) that the manual does not state.

## Fix

An erasure that is reported after its deadline stores that time too, and the report measures a miss up to it. A time that a rollback has
restored from the archive is no miss.

Rejected: replacing `acknowledged_at`. After a rollback, the leader cannot know that no receipt has stated the first time.

## Cost

One more field of the status, which reaches the archive with the erasure's next state. [A recovery before that](recovery-drops-late-acknowledgment.md) can drop the miss.
 `acknowledged_at` remains the time of enforcement.

## Tests

- tests/system/test_pending_states.py::test_report_lists_an_erasure_that_was_queued_after_its_deadline
