# An outage of the ledger archive delays acknowledgments past the deadline

While the ledger archive cannot be written, erasures stay `queued`, even past `deadline_seconds`. Their records are still out of every
prediction by the deadline. Restoring the archive, or setting another, releases the acknowledgments.

Status: fixed.

## Found by

A comparison of the guarantees with those of 0.3.0, in which P6 does not depend on the archive and an acknowledgment waits at most 2 s for it.

## How it showed

On real processes, an erasure stayed `queued` until another archive was set. With a scripted leader, it was still `queued` at twice its deadline.

## Cause

It is the cost of [acknowledging only what the archive has](archive-acknowledgment-without-archive.md).

## Fix

The guarantees now state what holds: enforcement by the deadline, and the acknowledgment by then if the archive can be written. The delay remains.

The timeout of 0.3.0 kept P6, and a rollback of every disk then brought an acknowledged erasure's user back. During the outage nothing
outside those disks has the erasure, so either P2 after that rollback or P6 must yield. P2 has priority.

## Cost

None.

## Tests

- `tests/control/leader/test_archive.py::test_acknowledgment_outwaits_an_outage_and_the_health_degrades`
- `tests/system/test_ledger_archive_recovery.py::test_erasure_is_enforced_without_its_archive_and_acknowledged_once_a_new_one_is_set`
