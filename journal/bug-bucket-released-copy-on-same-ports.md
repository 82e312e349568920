# A copy of a 0.1.0 directory on the same ports takes the original's bucket prefix

With S3 under `up`, a copy of a directory of 0.1.0 that is upgraded before its original, on the same ports, takes the bucket
prefix and can delete the original's objects.

Status: open.

## Found by

A review of the journal and the manual. The independent test of the operator's tools reproduced it on real processes.

## How it showed

With other ports, [which is fixed](bug-bucket-copy-of-a-stopped-released-cluster.md), the original lost a manifest. With the same
ports, only the test below was run: the copy becomes the prefix's owner.

## Cause

Release 0.1.0 recorded no path, so this start looks exactly like the original's upgrade.

## Fix

None. Only a refusal of every such upgrade until `adopt-prefix` would stop it, and that breaks the documented upgrade.

## Cost

Upgrade the original first, or rehearse with a backup.

## Tests

- `tests/cluster/test_bucket_binding.py::test_copy_of_a_stopped_released_cluster_does_not_take_its_prefix`
