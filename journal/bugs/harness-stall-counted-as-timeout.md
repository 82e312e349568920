# The fault harness counted its own stall as a predictor's timeout

Status: fixed. [A later change](harness-excuses-its-stalls.md) has replaced the second part of the fix.

## Found by

`tests/faults/test_campaign.py`, in CI on a saturated machine. One prediction of 2,074 had `TimeoutError`, which broke P4. [An earlier run](../decisions/ci-duration.md) had shown the same.

## How it showed

The prediction was sent 62 ms before a `freeze_process` fault began. That fault's log line, which follows without an `await`, came at least 2.5 s after its start. So the harness's event loop was blocked
for all but 62 ms of the request's timeout of 2.5 s.

With three runs at a time on four CPUs of a machine at a load of 400 to 900, six of six runs failed in that way. Each of the timeouts overlapped stalls of the harness, which lasted up to 5.2 s.

## Cause

`psutil.Process.children` reads the state of every process on the machine, and CI has thousands. The selection of a process called it ten times in the event loop. When the loop resumed, the timer fired
before the request had been written, or its reply read. `faults/history.py` requires that a delay in the harness can hide a violation but never invent one.

The first guess was a fault of the predictor, because the leader's node was frozen at the time.

## Fix

- The selection lists the node's processes once. The stall had also extended every overlapping fault: the freeze of 3.4 s lasted over 5 s.
- A stall of the event loop counts as 0.25 s of a call's timeout at most (`faults/timeouts.py`). Without a longer stall the timeout is 2.5 s, as before, and a call without a reply always fails.

A grace period after the timeout would not do: a call needs several iterations of the loop to connect, write and read, and one failure had two stalls, of 0.9 s and 1.3 s.

## Tests

- `tests/faults/test_recorded_timeouts.py`
