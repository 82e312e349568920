# A predictor trusts a damaged version in the metadata store

If a bit of the committed version is flipped in one etcd member's file or in SQLite's, a predictor that reads it there gets another threshold, version number or set of voters.

Status: fixed.

## Found by

A reading of the other keys outside the control log, after the fix of the damaged commit number.

## How it showed

Only in a test that flips each bit of the keys under `serving/`. It was not seen in a running cluster, where a predictor reads them only if no
leader has sent the version within 0.1 s.

## Cause

The keys had no checksum. A missing voter page was read as an empty one.

## Fix

The header has the checksum of each stored page, and `serving/version-checksum` has the header's. After a mismatch the predictor logs a warning and reads
again, until a leader sends the version or the damaged member is replaced.

## Cost

19 bytes in the header for each page, and one more key in each version's commit. A page of an earlier release has no checksum until it changes.

## Tests

- `tests/storage/test_corrupt_version.py`
