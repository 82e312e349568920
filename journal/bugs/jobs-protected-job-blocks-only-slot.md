# A build's hanging job keeps the only slot from a wave

With one training slot, a job of an unpromoted ensemble that hangs can delay every retrain until its timeout of 300 s or more (MO20). Use two slots.

Status: open.

## Found by

The [review of the fault tests](../decisions/fault-test-review.md).

## How it showed

The test of a build that holds the GIL failed in three runs of three with its original single slot, two of them with a later erasure: no shard was
retrained in 120 s. An erasure right after the job's start was retrained in 8 s.

## Cause

`_grant_slot_time` in `control/background.py` protects a job once it has earned its expected time, and then for however long it runs.

## Fix

[The timeout no longer doubles](jobs-hung-job-holds-only-slot.md) past half of the deadline. The first one remains: until it ends, the leader sees the
same of a hanging job and of a valid long slice, and a preemption would keep the second from ever finishing.

## Cost

None.

## Tests

Expected to fail:

- `tests/control/test_protected_job.py::test_blocked_build_yields_the_only_slot_to_a_wave`
