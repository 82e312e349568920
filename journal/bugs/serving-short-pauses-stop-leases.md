# Repeated short pauses stop all predictions

Status: fixed.

## Found by

The independent, model-run test of availability. It is the likely cause of the fault campaign's earlier failures on busy machines.

## How it showed

With etcd stopped and the grantors stopped for 3 s one at a time, 196 of 311 predictions got `this predictor holds no lease`, although a majority always ran. The tester also saw it with all processes at 10% of the CPU; that did not show here.

## Cause

[The rule for a paused original](identity-paused-original-serves.md) deducted all time since the start of a pause from a lease, until the leader had listed the archive's claims. After 2.5 s nothing was granted. Its timeout of 3 s did not bound that:
every gap above 3 s restarted it, and it counted only the time between two readings without a gap, of which a starved process has none.

## Fix

The rule exists only for a replacement, so the replacement now pays. It waits 20 s longer, and only unchecked time above 20 s shortens a lease. A gap of up to 3 s counts as 0.25 s of the timeout, for which the process may have run.

At first only a gap above the allowance restarted the timeout. The independent test of this fix used the timeout up with one short pause, and then paused a leaderless original for 15 s at a time. None of those counted, and it served an erased user for 6 s after
its replacement's acknowledgment. So a gap above 3 s restarts it, as before. Twelve shorter pauses with nearly no running time between them can still use it up; that matters only after a false `--original-stopped`.

The leader sends the allowance from cluster version 2 on. That alone would not be safe: 0.8.0 can still restore a backup from before the finalization, and replace the finalized cluster with its shorter wait. So a claim's `lease_seconds` includes the allowance, and a new
field says how much of it is no lease.

A timeout on the wall clock was rejected. After a pause of an hour, a run of 10 ms and a pause of 3 s, it would grant a lease before any check.

## Cost

`restore --replace` and a start with `--moved` wait 31.5 s, in place of 10.5 s, which is above the SDK's default timeout. A cluster that only earlier releases have led has no allowance in its claim, and keeps the short wait. A leader of 0.8.0 drops the new field when it rewrites the claim. Until a later release leads again, the first acknowledgment after a recovery therefore waits 26 s.

The first version then took all 25 s for a lease, and added the allowance again, with each rollback. The independent test of this fix found that. The larger of the two waits is now kept, and an equal one counts as the writer's own.

Until the finalization, the old rule applies.

## Tests

- `tests/faults/test_stall_campaign.py`, on real processes at the default lease
- `tests/services/test_pauses.py` and `tests/services/test_grantor.py`
- `tests/identity/test_pause_allowance.py`
- `tests/simulation/test_replacements.py`: 300 seeds with the allowance, and the planted bug that the replacement ignores it. The earlier seeds and planted bugs run with the replacement's old wait, so that the longer one hides none.
