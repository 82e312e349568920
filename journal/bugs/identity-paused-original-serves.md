# A paused original serves for one lease after its replacement has erased a user

If all machines of a cluster are paused while it is replaced, they answer predictions for about 6 s after they resume, with
models that were trained on users whom the replacement has erased. That breaks P2.

Status: fixed.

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

Grantors and controllers read `LEASE_CLOCK` every 0.25 s, and take a gap above 0.5 s for a pause (`services/pauses.py`). From then on a lease
**counts from the start of the pause**, until a check that began after it has ended:

- A controller's check is a listing of the claims, which it starts at once. Until then its updates carry `unchecked_seconds`.
- A grantor's check is a poll whose reply has none. After a long pause the poll is linearizable, so that the leader does not hold it.
- Both give up after 3 s, since neither an outage of the archive nor the lack of a leader may stop predictions. The cluster is then cut off from the archive, which is the stated limit.

The first design was wrong in two ways. It took only a gap above `CHECK_INTERVAL_SECONDS` (5 s) for a pause. But a pause of 4.9 s that begins just before the next listing
ends 7.9 s after the claim, and a lease from then outlasts the replacement's wait of 10.5 s. The simulation finds that as the planted bug "short pause ignored". The design also refused every
grant, which with a threshold of 0.5 s would have turned each stall of a busy machine into refusals. A shortened lease costs nothing unless the pause was long.

Two corrections followed. A rest of under half a lease is not granted: in one test under load, predictors resumed on 0.3 s of lease, the health was `healthy`, and they stopped again. That
cause is inferred from the code, since the failure did not repeat. And the independent test resumed only the two followers of a paused original. Their grantors waited 10 s for the paused leader, gave
up after 3 s, and served erased users for 6 s, although their own controllers knew of the replacement. A call to the leader now ends as soon as any controller reports one.

A third correction was of a regression. Every gap restarted the 3 s, so a controller that stalled for 0.7 s every 2 s never gave up, and while it could not list the claims, no lease was granted. On a starved machine that also
happened with a readable archive, because each check spanned a stall and so counted for nothing. The 3 s are now running time that short pauses share, and a check that spans a pause counts as of its own start.

## Cost

One listing and one commit before the first prediction after a long pause, or after a forward step of the wall clock by a lease or more. If the archive or the leader is down too, predictions resume 3 s later.

## Tests

- `tests/services/test_grantor.py::test_grantor_grants_nothing_directly_after_a_pause_in_which_a_replacement_may_have_started`, which failed before the fix
- `tests/system/test_replacements_and_copies.py::test_paused_original_answers_nothing_after_its_replacement`
- `tests/simulation/test_replacements.py`: 100 seeds with the real detector and monitor under a model of the grantor, and four planted bugs
