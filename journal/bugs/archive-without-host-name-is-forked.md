# An archive that 0.3.0 wrote last stops an automatic recovery

If 0.3.0 was the last to write the archive of `up`, a snapshot or an empty directory on the same machine gets `archive_forked` instead of
recovering.

Status: fixed.

## Found by

The independent test of copies and their storage.

## How it showed

The message began "a directory at this path on  has written commits", without a host name. Release 0.5.0 recovers from the same files.

## Cause

The owner record of 0.3.0 has no host name, and `record_archive_host` takes the empty name for that of another machine.

## Fix

An empty name is no evidence of another machine, so the start recovers.

## Cost

A clone that ran release 0.3.0 is not noticed.

## Tests

- tests/system/test_storage_identity_gaps.py::test_snapshot_recovers_from_an_archive_whose_owner_has_no_host_name
