# A requested audit never runs under steady erasures

While erasures occupy every slot, or keep naming the shard, a requested audit does not start or is cancelled.

Status: fixed.

## Found by

A developer's review of the schedulers.

## How it showed

In the leader's state machine with 1, 2 and 4 slots, no audit finished in 30 s of erasures. It was not run on real processes.

## Cause

Audits started after all erasure jobs, lost their slot to any of them, and were cancelled by an erasure of their own shard.

## Fix

After 15 s, a requested audit of the promoted ensemble starts before the erasure jobs and is not cancelled. Such audits run one at
a time, in up to an eighth of the slots' time. One precedes its own shard's retrain only if three retrains fit before the
deadline's fence, because the vote comes first.

## Cost

A wave can take 14% longer during audits, and a shard's retrain can wait for one audit. Periodic audits and the audit of a repair
still yield.

## Tests

- `tests/control/test_job_progress.py::test_requested_audits_finish_while_erasures_occupy_every_slot`
- `tests/services/test_trainer.py::test_audit_matches_while_an_erasure_of_its_shard_is_pending`
