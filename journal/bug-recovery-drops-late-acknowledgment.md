# A recovery can drop a deadline miss from the report

If an outage of the archive between the two writes of an acknowledgment causes a deadline miss, a restore or a rollback before the erasure's
next state can drop it from `report`. The erasure is enforced from the stated time on.

Status: open.

## Found by

The independent check of the fix for [the omitted miss](bug-report-omits-miss-of-pending-state.md).

## How it showed

Four such erasures were listed as misses, and three after a rollback of every disk. A stop during the outage and `restore --from-disks` dropped
the only miss. Before either, the report gave 0.122 s as the worst time of `acknowledged`, above misses of 5 s.

## Cause

The archive's record is `acknowledged` and lacks `late_acknowledged_at`. A restore takes it as reported.

## Fix

The report's worst time now includes the delay. For the miss, a second copy of the record was tried and removed. It has the same rank in the
ledger as the first, so either could win, which the simulation showed with seed 103. Another rank would change the ledger's format. It would not
help a restore during the outage: that cannot tell a record that was never reported from one whose report a rollback has lost.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_late_acknowledgments.py::test_restore_keeps_the_miss_of_an_erasure_whose_record_was_not_confirmed
