# A new node joined the cluster with another bucket prefix

With S3, a new node whose `nodes` shared one address with the cluster's wrote under a prefix of its own. Its acknowledged records were unreadable, and blocked every shard.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

An ingest through the new node got 200. Every job then failed with "is not in the bucket", and so did every export.

## Cause

A node chose its prefix from its own configuration, and nothing compared its object store with the cluster's.

## Fix

A node with an empty directory asks the running supervisors for their prefix (`services/peer_storage.py`). After every start, a node also
compares its object store with that of the quorum's majority. If it had chosen a prefix while no peer ran, it changes to the cluster's and
restarts its processes. If that prefix has objects, or the bucket or the kind of store differs, it exits with the reason.
Until then its processes find no leader, because each probe names the caller's object store, so it can acknowledge nothing.

The same mistake applied to `ledger_archive`: a new node without the setting disabled the archive once it led. A new node is now refused
if all its running peers have another location. That is not checked if no peer runs at its first start, because afterwards the difference
is how an archive is moved.

I rejected storing the prefix in the metadata store's identity. `adopt-prefix` and a move to another bucket would then need a restore.

## Cost

A new node's first start waits up to 2 s, or 4 s with S3, for a peer that drops its connections. `[cluster.s3] bucket` and `prefix` can
no longer differ between running nodes.

## Tests

- tests/system/test_cluster_identity.py::test_new_node_takes_the_bucket_prefix_of_the_cluster
- tests/system/test_cluster_identity.py::test_new_node_with_another_archive_or_object_store_is_refused
- tests/system/test_cluster_identity.py::test_process_with_another_object_store_finds_no_leader

My first version computed the report when a supervisor started. That crashed every restore under `up` with SQLite, whose second supervisor
has no process. The existing restore tests showed it.
