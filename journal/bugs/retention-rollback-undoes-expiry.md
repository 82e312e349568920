# A rollback undoes an expiry from an outage of the archive

While the ledger archive was unreachable, a new retention cutoff was reported and applied. A rollback of every disk then brought the expired
records back.

Status: fixed.

## Found by

The independent test of the operator's tools, on real processes.

## How it showed

With the archive unmounted, `confirm-retention` succeeded and an export omitted the old records. After the rollback, the cutoff was gone
and the export had them again.

## Cause

The cutoff took effect with its ledger entry, and for an export even before that. Neither waited for the archive.

## Fix

The cutoff takes effect once the archive has its entry. `confirm-retention` answers only then. A shard counts as pending until the archive
has the version that applied the cutoff, because only that version shows that a snapshot has the older model.

## Cost

During an outage of the archive, nothing expires, exports and backups keep the previous cutoff, and `confirm-retention` gets 503. It takes
effect when the archive returns. At other times, an export that meets a new cutoff waits for one write to the archive.

## Tests

- `tests/system/test_reported_facts.py::test_expiry_during_an_outage_of_the_archive_is_not_undone_by_a_rollback`
- `tests/control/test_retention.py::test_cutoff_and_the_end_of_its_expiry_wait_for_the_archive`
- `tests/control/test_retention.py::test_pin_waits_until_the_ledger_has_the_confirmed_cutoff` replaces the test of a pin that preceded the ledger.
