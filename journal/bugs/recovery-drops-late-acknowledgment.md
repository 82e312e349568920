# A recovery can drop a deadline miss from the report

If an outage of the archive between the two writes of an acknowledgment causes a deadline miss, a restore or a rollback before the erasure's
next state can drop it from `report`. The erasure is enforced from the stated time on.

Status: fixed.

## Found by

The independent check of the fix for [the omitted miss](report-omits-miss-of-pending-state.md).

## How it showed

Four such erasures were listed as misses, and three after a rollback of every disk. A stop during the outage and `restore --from-disks` dropped
the only miss. Before either, the report gave 0.122 s as the worst time of `acknowledged`, above misses of 5 s.

## Cause

The archive's record is `acknowledged` and lacks `late_acknowledged_at`. A restore takes it as reported.

## Fix

The leader commits `late_acknowledged_at` and copies the record again before it reports the acknowledgment. A restore from current metadata
sets that time for an acknowledgment that is overdue and was not yet reported, as a new leader would. The report's worst time includes the delay.

A first attempt at the second copy failed in the simulation with seed 103: it has the same rank in the ledger as the first, so either could win. It
now also has a key of its own there, and every reader of a recovery prefers it.

If the metadata is lost or rolled back during the outage itself, nothing that survives shows the delay. The erasure then has the time of its
enforcement and no miss.

## Cost

An acknowledgment that is already late takes one more commit and one more copy. The ledger has a new key for each such erasure.

## Tests

- `tests/system/test_late_acknowledgments.py`
- `tests/recovery/test_deadline_misses.py`
- The simulation no longer excuses a reported `late_acknowledged_at` that only the metadata has.
