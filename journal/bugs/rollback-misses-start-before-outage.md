# A rollback is missed if the archive's outage began just after the start

Status: fixed.

## Found by

A rerun of the script of [the unreported rollback](rollback-reports-no-loss.md), which showed the bug in one run of four. A proxy that cuts the archive at the leader's first write shows it every time.

## How it showed

The disks were copied at rest, and the cluster started. The archive became unreachable, 300 records were acknowledged, and the disks returned to the copy. The records were gone, with no problem and no report.

## Cause

The leader serves while it opens the archive, which takes about 15 requests. Until then the archive had only the start's reservation of versions, which is written before any commit and so proves none.

## Fix

A start writes the commit number of its takeover to `takeovers/` before it leads, and is repeated if it cannot. A state with a lower commit number is rolled back. Release 0.8.0 ignores the directory.

Rejected, by reasoning:

- Taking the reservation for proof. A crash between it and the commit would be reported as a rollback, and would keep the cluster down while one store is absent.
- Holding ingests until the leader's first write. They must wait at most 2 s for the archive.

A copy of a running cluster, after which the archive gets no write, remains undetectable: the archive has the same bytes as after a crash at that moment.

## Cost

A start from rest takes one more write, listing and deletion in the archive. Each reading of the archive's position has one more listing, concurrent with another. A failover writes nothing.
Each repeated start reserves 10 million versions, so an archive that refused only this write would use up an epoch in about three days.

## Tests

- `tests/identity/test_takeover_record.py::test_rollback_to_before_a_start_is_detected_without_a_write_of_its_leader`
- `tests/identity/test_takeover_record.py::test_start_is_repeated_if_its_takeover_cannot_be_recorded`
