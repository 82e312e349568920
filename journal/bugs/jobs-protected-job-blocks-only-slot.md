# A build's hanging job keeps the only slot from a wave

With one training slot, a job of an unpromoted ensemble that hangs can delay every retrain until its timeout of 300 s or more (MO20). Use two slots.

Status: fixed.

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

In [the fair queue](../decisions/one-scheduler.md), the leader need not tell them apart. A job that was not reserved is preempted at once. A reserved one
leaves the only slot after 15 s if a retrain waits, and keeps running beside it.

## Cost

The two jobs share a core, and the trainer needs the memory of both.

## Tests

- `tests/control/scheduling/test_protected_job.py::test_blocked_build_yields_the_only_slot_to_a_wave`
- `tests/control/scheduling/test_single_slot.py::test_hung_unpromoted_job_delays_a_promoted_retrain_by_15_seconds_at_most`
- `tests/control/scheduling/test_single_slot.py::test_slice_of_420_seconds_finishes_while_promoted_retrains_wait`
