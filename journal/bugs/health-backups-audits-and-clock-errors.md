# A failed backup counts as recent, a corrected clock stops audits, and a failed audit raises no alert

Three faults left the metrics and alerts green: a backup that failed at its last file, a clock that had been ahead, and a failed audit of an unpromoted ensemble.

Status: fixed.

## Found by

The independent tests of the guards and of the suspected bugs.

## How it showed

- A backup failed at `ledger.archive` and deleted its files, and `expunge_last_backup_timestamp_seconds` became the current time.
- After the clock was 30 days ahead for seconds, no shard was audited, and the time of the last backup stayed in the future.
- `audit_failed` in an unpromoted ensemble raised no alert of its own.

## Cause

The gateway recorded a backup before its client had the last file, and used the time as the ledger item's rank, which cannot fall. An audit
was due only after `audited_at`. The alert used a gauge of the promoted shards.

## Fix

`expunge backup` calls `POST /v1/backup/completion` after it has verified the backup and written its summary. The time is the item's value,
and each write raises the rank. An audit is due, and `ExpungeBackupOld` fires, also if the stored time is that far in the future.
`ExpungeAuditFailed` also follows the health problem.

## Cost

A backup by an earlier release's command does not set the metric. If the last call fails, the backup still succeeds, and the metric
overstates its age.

## Tests

- tests/system/test_observability.py::test_time_of_the_last_backup_is_a_metric_that_survives_a_restart
- tests/services/store/test_ledger.py::test_backup_time_replaces_a_later_one_from_a_wrong_clock
- tests/control/test_clock_errors.py::test_audit_dated_in_the_future_is_due_again
- tests/deploy/alert_cases.yml: the unpromoted ensemble, and the backup that is dated ahead
