# A forward clock step gave 503 for up to a second

A forward step of the wall clock by more than the lease made a predictor refuse requests until its next renewal.

Status: fixed.

## Found by

The independent test of suspected bugs.

## How it showed

Five steps of 10 s failed 62 of 746 predictions, although the grantor ran.

## Cause

A step may be a paused virtual machine, so it ends the lease on purpose. Nothing started a renewal before the timer, and
no request waited for one.

## Fix

A request that would fail after a step starts a renewal, and waits up to 1 s for it. So do queued requests. The step
still ends the lease, and nothing is scored without one. [A later fix](serving-lease-ends-before-its-renewal.md) made that the rule for every end of a lease, with 2 s.

## Cost

If no majority answers, a 503 after a step comes up to 1.25 s later.

## Tests

- `tests/services/test_predictor_isolation.py::test_request_waits_for_the_renewal_after_a_forward_clock_step`
