# A start or a restore ignored the absence of its ledger archive

With the archive absent, a snapshot at another path, a backup of 0.2.0, and a rollback under the default archive of `up` all served erased users without a warning.

Status: fixed.

## Found by

The independent test of backup and restore. The third case was known from the documents' history, and that test confirmed it.

## How it showed

The cluster was `healthy`, the user's records and old score were back, and the erasure was 404.

## Cause

`is_archive_required` had three exemptions: another owner's archive at a start, a record without a marker at a location that was not
configured, and the default location. Each had been added so that some harmless start needed no flag.

## Fix

The function is gone. An archive that a ledger or a backup names is required, at its recorded or at the configured location. The code
that created an empty archive at an absent default location, only to hold a pointer, went with it.

## Cost

These now need `--skip-archive-check` once: a directory of `up` that moves to another machine or container without its state directory,
and a cluster of 0.2.0 whose archive was disabled and deleted. A container that loses its state directory at every start must set
`ledger_archive`. One existing test relied on the third exemption to create a fork, and now uses disks from before the archive existed. My first
attempt, with the flag, failed that test: the flag starts a new epoch, so it is another scenario.

## Tests

- tests/system/test_cluster_identity.py::test_snapshot_at_another_path_waits_for_its_default_archive
- tests/services/store/test_archive_ownership.py::test_absent_archive_is_an_error
