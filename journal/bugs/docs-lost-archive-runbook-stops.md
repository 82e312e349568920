# The runbook for a lost archive stops at an unnamed problem

If the lost location fails, the rolling restart of the runbook stops at `archive_pointer_missing` (OP23).

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

`status --wait-healthy --ignore archive_lagging` exited with 1 once a restarted node led.

## Cause

The runbook predates that problem.

## Fix

The runbook ignores it during the restart, and then follows its message.

## Cost

None.

## Tests

None, because only the manual has changed. The finder followed the problem's message with a bucket.
