# A removed grantor that restarts with a shorter lease reports before its earlier grants have ended

A grantor with `lease_seconds = 1.6` was removed from the quorum and restarted 24 ms later with 0.8. It reported a version as enforced while a grant of its
predecessor still ran. The simulation found this at seed 43, once batched polls had changed the order of its events.

Status: fixed.

## Cause

The leader stores each grantor's longest lease, so that a successor waits for it. A change of the quorum deleted the entries of the nodes that had left.

No prediction was wrong in that run: a former member's report counts in no majority. The rule that a report covers every grant of that node should not depend on
this argument, though, because the node can join again.

## Fix

The entries stay. Only those of the current members, and of the old ones during a change, count in the waits for a deadline and a handover.

## Tests

tests/control/versions/test_former_grantors.py, and tests/simulation/test_poll_batches.py
