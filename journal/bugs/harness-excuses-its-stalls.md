# The fault harness excused its own stalls without a limit

Status: fixed.

## Found by

An independent, model-run review of the checks that had become weaker.

## How it showed

By reading. After [a failure in CI](harness-stall-counted-as-timeout.md), a stall of the harness's event loop counted as 0.25 s of a call's timeout. Ten stalls of 5 s thus allowed a predictor 50 s. In the same change,
fault tests began to wait for spare CPU, which removed the starvation that had exposed real bugs.

## Cause

One event loop both injected the faults and timed the requests.

## Fix

Every raw HTTP request leaves from a process that does nothing else (`faults/sender.py`), with a timeout on the wall clock, and has that process's times. `faults/timeouts.py` is gone.

The waits for spare CPU stay, since they make a test independent of its neighbors. The group `stall` replaces the accidental starvation with seeded stalls of the grantors and the controllers, which excuse no failed prediction.

## Cost

One more process in each run, and a campaign of about 130 s in CI. The sender can itself be starved, and then fails the run.

## Tests

- `tests/faults/test_recorded_timeouts.py` plants a delay of 3 s, with and without a stall of the harness.
- `tests/faults/test_stall_campaign.py`. Without the allowance for pauses, 803 predictions fail in it. Its first two versions passed without that too: stalls of random length leave moments with a majority of grants, so those without a leader last exactly 3 s.
