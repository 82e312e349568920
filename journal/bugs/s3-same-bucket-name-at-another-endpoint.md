# A node joins with another bucket of the same name

A node whose `[cluster.s3]` names another endpoint with a bucket of the same name is not refused. It acknowledges records that no other node can
read, and every shard's retraining then fails.

Status: fixed.

## Found by

The independent test of the operator's tools.

## How it showed

With two Garage servers, a fourth node joined and acknowledged 50 records. All eight shards had `jobs_failing`, no shard could be exported, and an
erased user's shard stayed out of the vote. A restart with the right endpoint changed nothing.

## Cause

`describe_object_store` omits the endpoint, which has aliases, and nothing in the bucket tells two buckets apart. `BucketBinder` writes the missing
owner record into the other bucket.

## Fix

Before its processes start, a node writes an object with a random name, and asks the quorum's members to read it (`check_peer_bucket`). It is
refused if so many cannot that no majority can. If the members or the bucket do not answer, it starts, and repeats the check until they do.

Comparing endpoints was rejected because of aliases, and an id in the bucket because a copy of the bucket has it too.

## Cost

A start makes up to two such checks, each with one PUT, one DELETE and a GET for each member. A node that started before its peers or during
an outage of the bucket can serve for up to 5 s after they are back. The supervisors have a new request.

## Tests

- `tests/system/test_storage_aliases.py::test_new_node_with_the_same_bucket_name_at_another_endpoint_is_refused`
