# A copy of a 0.1.0 directory on the same ports takes the original's bucket prefix

With S3 under `up`, a copy of a directory of 0.1.0 that is upgraded before its original, on the same ports, takes the bucket
prefix and can delete the original's objects.

Status: fixed.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

With other ports, [which is fixed](bucket-copy-of-a-stopped-released-cluster.md), the original lost a manifest. With the same
ports, only the test below was run: the copy becomes the prefix's owner.

## Cause

Release 0.1.0 recorded no path, so this start looks exactly like the original's upgrade.

## Fix

A directory of `up` takes a prefix without an owner record only after `adopt-prefix`, whatever its ports. A restore is refused too, because
a new prefix would leave out the original's newer records.

## Cost

The upgrade of a directory of `up` from 0.1.0 with S3 needs one more command. The loss of the original's records ranks worse.

## Tests

- `tests/cluster/test_bucket_binding.py::test_copy_of_a_stopped_released_cluster_does_not_take_its_prefix`
- `tests/cluster/test_bucket_binding.py::test_released_directory_starts_after_adopt_prefix`
