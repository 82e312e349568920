# A recovery can drop a deadline miss from the report

If an outage of the archive between the two writes of an acknowledgment causes a deadline miss, a restore or a rollback before the erasure's
next state can drop it from `report`. The report's worst time also omits such a delay. The erasure is enforced from the stated time on.

Status: open.

## Found by

The independent check of the fix for [the omitted miss](bug-report-omits-miss-of-pending-state.md).

## How it showed

Four such erasures were listed as misses, and three after a rollback of every disk. A stop during the outage and `restore --from-disks` dropped
the only miss. Before either, the report gave 0.122 s as the worst time of `acknowledged`, above misses of 5 s.

## Cause

The archive's first record is `acknowledged` and lacks `late_acknowledged_at`. A restore takes it as reported. A second record with that field
has the same precedence, so `iterate_erasures` in `storage/ledger_archive.py` picks one by its file name. `create_report` uses the field only
for the misses.

## Fix

None was attempted.

## Cost

None.

## Tests

Expected to fail:

- tests/system/test_late_acknowledgments.py::test_restore_keeps_the_miss_of_an_erasure_whose_record_was_not_confirmed
