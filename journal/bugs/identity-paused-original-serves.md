# A paused original serves for one lease after its replacement has erased a user

If all machines of a cluster are paused while it is replaced, they answer predictions for about 6 s after they resume, with
models that were trained on users whom the replacement has erased. That breaks P2.

Status: open.

## Found by

The [independent test of replacements](../decisions/identity-test.md).

## How it showed

All 39 processes of a three-node original got SIGSTOP. A replacement was restored and started, and acknowledged an erasure. After
SIGCONT the original's predictors gave 200 for 5.8 to 6.1 s in each of four runs, although the archive was reachable throughout.

## Cause

The old leases have expired. But a grantor's countdown is infinite while no erasure is queued, so it grants a whole new lease in
the first milliseconds, before a controller has listed the claims and refused its poll. The refusal ends no lease that was granted.

The manual had this as a limit. It is none: the grantor can see the gap in its clock, and the archive can answer.

## Fix

None yet. A design, which has not been simulated:

1. A grantor or a controller that finds a gap of more than `CHECK_INTERVAL_SECONDS` in `LEASE_CLOCK` takes itself for paused. A replacement
   waits longer than that, so a shorter gap hides none.
2. A paused grantor grants nothing until it has the reply to a poll that it sent after the gap.
3. A paused controller answers no poll until a listing of the claims, which it started after the gap, has ended.
4. Both waits have a timeout of a few seconds, since neither an outage of the archive nor the lack of a leader may stop predictions.
   The cluster is then cut off from the archive, which is the stated limit.

It costs one listing before the first prediction after a pause. The simulation counts a paused cluster as cut off, and must stop doing so.

## Cost

Destroy or stop a paused original instead of resuming it.

## Tests

- `tests/services/test_grantor.py::test_grantor_grants_nothing_directly_after_a_pause_in_which_a_replacement_may_have_started`
