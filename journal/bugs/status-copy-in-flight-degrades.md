# A third copy that is still being written makes the health `degraded`

Status: fixed.

## Found by

Polling the status every 0.3 s during three imports and three builds.

## How it showed

One build of 7.5 million records on five nodes was `degraded` for 1 s with `copies_missing`. The imports were not. That the copies were in flight is inferred from the code.

## Cause

A write is confirmed by two copies. The third store counted its copy as missing from the first repair pass that saw the reference.

## Fix

A copy is *in flight* for up to 30 s if its reference is new since the previous pass, the owners are the same, and the store has had a view every 3 s.
A failed repair ends that. The health omits these copies. `missing_copy_count` still includes them, so `/health/stoppable` and the automatic replacement are as strict as before.

| Rejected | Why |
|---|---|
| A grace period for every copy | It hides those that `remove-node` and `--wait-healthy` must wait for: after a start, a lost contact, a change of owners, or damage. |
| A grace period at the leader | A count that stays above 0 in an import may be of different objects each time. |
| The writer's word, which this entry first called necessary | It adds a message to each write, and a writer can die after giving it. Repair pulls a dropped copy in its next pass anyway. |

Cost: one dictionary of the groups in each repair pass.

## Tests

- `tests/services/store/test_copies_in_flight.py`
