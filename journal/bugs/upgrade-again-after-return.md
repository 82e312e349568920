# A second upgrade after a return to 0.3.0 leaves the cluster down

After an upgrade, a restore with release 0.3.0 and another upgrade, every request gets 503 with "the metadata store is corrupt".

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

The restore in place succeeded, and 0.3.0 was `healthy`. The second upgrade reported that the state of commit 100 did not match its checksum.

## Cause

Release 0.3.0 does not know `control/last-entry`, so the key survived the restore. Its checksum was then compared with the restored state.

## Fix

The key is ignored if the log has a later entry without a checksum, which only an earlier release writes. The first takeover replaces it.

## Cost

None.

## Tests

- `tests/storage/test_corrupt_commit_log.py::test_log_that_an_earlier_release_has_restored_is_read`
