# A build or checkpoints take the disk reserve, and a full bucket is never swept

Status: fixed.

## Found by

The independent, model-run tests of storage and of buckets.

## How it showed

1. A slow model's checkpoints filled small disks, and an erasure was never retrained.
2. A build on disks that were 36% full took the reserve, and no erasure was purged.
3. Nothing was deleted from a bucket at its quota, so it stayed full.

## Cause

`check_free_space` let every durable write except a batch use the reserve. Each deletion from a bucket first wrote a probe for versioning, and each listing one for its end, which the quota refused.

## Fix

- Checkpoints and every job of a build leave the whole reserve. That includes the build's rewrites, which write the same second copy of the records.
  A build that does not fit still holds erased records in its batches, so it is [started again](jobs-unreadable-unpromoted-shard.md) when it blocks a purge.
- Repair had the same privilege, so the copies of a lost node could fill the reserve. It now leaves half, unless it replaces a damaged file. With the whole reserve, it could not supply the third copy of an erasure's write.
- If the bucket refuses a probe with 400, 403 or 507, the store lists it without one, and deletes its garbage. It confirms the sweep only after a probe has succeeded, and after it has listed and deleted again.

Rejected: refusing `ensemble create` without room. The leader knows neither the size of the new models nor later ingests, so the other rules are needed anyway.

## Cost

- On a disk at its reserve, a slow model gets no new checkpoints, so its retrains take longer.
- A build's rewrites get the disk share of a build, 1, where they had 3.
- A bucket has no reserve. If live objects fill its quota, erasures wait until the operator raises it or deletes an ensemble.

## Tests

`tests/services/store/test_exhausted_space.py`
