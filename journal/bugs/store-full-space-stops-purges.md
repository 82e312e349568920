# A build or checkpoints take the disk reserve, and a full bucket is never swept

Status: open.

## Found by

The independent, model-run tests of storage and of buckets.

## How it showed

1. A slow model's checkpoints filled small disks, and an erasure was never retrained.
2. A build on disks that were 36% full took the reserve, and no erasure was purged.
3. Nothing was deleted from a bucket at its quota, so it stayed full.

## Cause

`check_free_space` lets every durable write except a batch use the reserve. Each deletion from a bucket first writes a probe for versioning, which the quota refuses.

## Proposed fix

Refuse checkpoints and a build's writes at the full reserve. Delete even if the probe is refused, and hold back only the sweep's confirmation.

No fix was attempted, for lack of time. The build has no test of its own.

## Tests

- `tests/services/store/test_exhausted_space.py::test_durable_checkpoints_leave_the_space_for_a_model`
- `tests/services/store/test_exhausted_space.py::test_objects_are_deleted_from_a_bucket_at_its_quota`
