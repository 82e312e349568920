# A disk that is mounted under a running store can get a new id

Status: fixed.

## Found by

`tests/deploy/test_replaced_directory.py`, once, at a load average above 100.

## How it showed

The disk returned with an id that it had never had. Its real id stayed an `unswept_directory`, and blocked every purge.

## Cause

After each check of its directory, the store created any missing id file, for a disk that had been full at its start. The test's two renames fell between the check and that step: the file was absent at the test for it, and the returned disk's was replaced at the write.
The files' times showed that.

## Fix

The step runs only while a file that was missing at the start still is.

## Cost

None. A file that is deleted under a running store is created at its next start.

## Tests

- `tests/services/store/test_mount_during_check.py`
