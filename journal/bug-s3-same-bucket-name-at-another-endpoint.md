# A node joins with another bucket of the same name

A node whose `[cluster.s3]` names another endpoint with a bucket of the same name is not refused. It acknowledges records that no other node can
read, and every shard's retraining then fails. Copy its `batches/` objects to the cluster's bucket.

Status: open.

## Found by

The independent test of the operator's tools.

## How it showed

With two Garage servers, a fourth node joined and acknowledged 50 records. All eight shards had `jobs_failing`, no shard could be exported, and an
erased user's shard stayed out of the vote. A restart with the right endpoint changed nothing.

## Cause

`describe_object_store` omits the endpoint, which has aliases, and nothing in the bucket tells two buckets apart. `BucketBinder` writes the missing
owner record into the other bucket.

## Fix

None was attempted.

## Tests

Expected to fail:

- tests/system/test_storage_aliases.py::test_new_node_with_the_same_bucket_name_at_another_endpoint_is_refused
