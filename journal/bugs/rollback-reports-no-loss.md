# A rollback that has lost records reports none, and a late request clears a report

Status: fixed.

## Found by

The independent, model-run test of suspected bugs.

## How it showed

- 300 records were acknowledged during an outage of the archive, and every disk was then rolled back. There was no health problem, and the report had no loss.
- A proxy delivered an abandoned `accept-recovery` after a later rollback, and so cleared a report that nobody had read.

## Cause

The report took the archive's change number for proof, although an ingest does not wait for it in an outage. The acceptance had no precondition, and neither had `confirm-retention`.

## Fix

Every rollback that an archive shows has `changes_lost_since` or `changes_unknown_since`, and needs an acceptance. The SDK first reads the status, and sends its version or its unconfirmed cutoff in a header. The leader refuses a later one.

The simulation (seed 2000436) then found a false report after an interrupted restore of intact disks, whose ledger's watermark lacked the last change. The metadata's change number now counts too.

Rejected: a marker of a clean stop in the archive. A successor that cannot reach the archive could not remove it, and would still acknowledge ingests.

A rollback to a snapshot from within the outage remains undetectable: nothing outside the disks has changed since. [An outage just after a start](rollback-misses-start-before-outage.md) needed another fix.

## Cost

A rollback that has lost nothing leaves the health `degraded`, and backups failing, until `accept-recovery`. A request without the header, or through a process of 0.8.0, has no precondition.

## Tests

`tests/recovery/test_shards.py::test_rollback_is_a_problem_until_it_is_accepted`, `tests/recovery/test_shards.py::test_late_acceptance_leaves_the_report_of_a_later_recovery`, `tests/control/test_retention.py::test_late_confirmation_does_not_confirm_a_later_cutoff`
