# After two machine replacements, the third node was locked out of the bucket

With S3, replacing two of three machines left the third unable to write or delete, and purges stopped.

Status: fixed.

## Found by

The independent test of operations.

## How it showed

An erasure stayed `retrained`. The store's log said that the prefix "now belongs to the cluster at" a list that included this node.

## Cause

Each new node wrote its `nodes` into the owner record, and a running store compared that with the `nodes` of its own start.

## Fix

Only the leader updates the record, with the quorum's members, and a store compares it with the current quorum. A quorum of a later
generation than the record also owns it, so a bucket outage during the replacements locks nobody out. That alone would let a previous
owner take a prefix back, so `adopt-prefix` writes a random id, which the previous owner's directories lack.

## Cost

A store reads `quorum.json` for each ownership check, at most every 10 s.

## Tests

- tests/cluster/test_bucket_binding.py::test_running_store_follows_the_quorum
- tests/storage/test_owner.py::test_later_quorum_owns_an_outdated_record_and_an_earlier_one_is_a_copy
