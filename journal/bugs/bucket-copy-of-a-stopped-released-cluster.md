# A copy of a 0.1.0 directory on other ports swept the stopped original's bucket

With S3 under `up`, a copy of a directory of 0.1.0 took the bucket prefix while its original was stopped, and deleted the
original's objects.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

After an erasure in the copy, the original's export got 503: its manifest was not in the bucket.

## Cause

Release 0.1.0 recorded no path. A directory on other ports counted as a copy only while something listened on its stored ports.

## Fix

Such a directory is refused whether or not the original runs. The error names `adopt-prefix`, for a cluster that has really moved.
The reproduction script now ends with a harness error, because its copy gets this refusal.
[A copy on the same ports](bucket-released-copy-on-same-ports.md) is refused too.

## Cost

An upgrade from 0.1.0 with S3 that also changes `--base-port` needs `adopt-prefix`.

## Tests

- `tests/cluster/test_bucket_binding.py::test_copy_of_a_stopped_released_cluster_does_not_take_its_prefix`
- `tests/cluster/test_bucket_binding.py::test_released_directory_starts_after_adopt_prefix`
